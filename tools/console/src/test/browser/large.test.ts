import type { Page } from "playwright-core";
import { afterEach, beforeAll, describe, expect, test } from "vitest";
import { pretendLarge } from "./large";
import { cluster, hasTls, node, openPage, rows, shoot } from "./rig";

describe.skipIf(hasTls)("with 600 depots and 3,000 programs", () => {
  const troubles: string[] = [];
  let page: Page;
  const see = (text: string | RegExp) => page.getByText(text).first().waitFor();
  const open = (name: string) => page.getByRole("navigation").getByRole("link", { name }).click();

  beforeAll(async () => {
    page = await openPage(troubles);
    await pretendLarge(page);
    await page.goto(`${node("t0").url}/#token=${cluster.analyst_token}`);
  });

  // Speed is not timed here. It follows from a page that does not grow with the fleet.
  afterEach(async () => {
    expect(troubles).toEqual([]);
    expect(await page.locator("*").count()).toBeLessThan(2_000);
  });

  test("the answers and a seal show only the rows in sight", async () => {
    await see("50,000 answers");
    await rows(page, "Answers").nth(2).click();
    await see(/^600 depots/);
    await shoot(page, "large-watch");
    await page.getByLabel("Find a depot").fill("d599");
    await rows(page, "Evidence").getByText("d599").waitFor();
  });

  test("every depot has its square, and the furthest behind is first", async () => {
    await open("Why not yet");
    await rows(page, "Programs")
      .getByText("d417 and 1 more, whose close has stood still for 2 h 24 min")
      .first()
      .waitFor();
    expect(await page.locator(".map .square").count()).toBe(600);
    expect(await rows(page, "Furthest behind").first().innerText()).toContain("d417");
    await shoot(page, "large-why");
    await rows(page, "Programs").getByText("missing", { exact: true }).click();
    await see("Held back by d417, d088");
    await shoot(page, "large-holders");
  });

  test("recovery shows its progress", async () => {
    await open("Operate");
    await see("1.3B of 2B log entries");
    await shoot(page, "large-operate");
  });

  test("what is on the screen is marked as old when the node stops replying", async () => {
    await page.route("**/v1/fleet", (route) => route.abort());
    await see(/^As of .* does not reply/);
    await see("6 of 8");
    await shoot(page, "large-old");
    await page.reload();
    await see("This could not be loaded");
    await shoot(page, "failure");
  });

  test("every example is accepted, has a plan, and can be tried", async () => {
    await open("Write");
    await see("no problems");
    await shoot(page, "write");
    const examples = page.getByLabel("Examples");
    const names = (await examples.locator("option").allInnerTexts()).slice(1);
    expect(names).toHaveLength(14);
    for (const name of names) {
      await examples.selectOption({ label: name });
      await page
        .locator(".box.output")
        .getByText(name.replace(/_unless_contained|_once/, ""), { exact: true })
        .waitFor();
      await page.getByRole("button", { name: "Deploy…" }).click({ trial: true });
      await shoot(page, `plan-${name}`);
      await page.getByRole("tab", { name: "Trial" }).click();
      const [reply] = await Promise.all([
        page.waitForResponse("**/drafts/trial"),
        page.getByRole("button", { name: "Run trial" }).click(),
      ]);
      expect(await reply.json(), name).toEqual({
        answers: expect.any(Array),
        undefined_results: 0,
      });
      await page.getByRole("tab", { name: "Plan" }).click();
    }
  });
});
