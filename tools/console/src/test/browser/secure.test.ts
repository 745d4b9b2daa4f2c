import { readFileSync } from "node:fs";
import type { Page } from "playwright-core";
import { afterEach, beforeAll, describe, expect, test } from "vitest";
import {
  call,
  close,
  exported,
  hasTls,
  node,
  openPage,
  rows,
  scan,
  signal,
  writeDraft,
} from "./rig";

describe.runIf(hasTls)("with TLS, spares and a retention", () => {
  const troubles: string[] = [];
  const tally = `${node("t0").url}/v1`;
  let page: Page;
  let ann: { id: string; token: string };
  const see = (text: string | RegExp) => page.getByText(text).first().waitFor();
  const click = (role: "button" | "link", name: string) =>
    page.getByRole(role, { name, exact: true }).click();
  const patiently = { timeout: 120_000, interval: 500 };

  beforeAll(async () => void (page = await openPage(troubles)));
  afterEach(() => expect(troubles).toEqual([]));

  test("a person signs in with a token of her own", async () => {
    ann = JSON.parse(await call("POST", `${tally}/tokens`, '{"name": "ann", "role": "analyst"}'));
    await page.goto(node("t0").url);
    await page.getByLabel("Token").fill(ann.token);
    await click("button", "Sign in");
    await page.getByRole("banner").getByText("ann").waitFor();
  });

  test("she deploys on the facts that have not expired", async () => {
    await scan("d000", "old", "2026-01-01T08:00:00Z");
    await scan("d000", "P1", "2026-03-02T08:00:00Z");
    for (const through of ["2026-01-02T00:00:00Z", "2026-03-02T09:00:00Z"]) {
      await Promise.all(["d000", "d001"].map((depot) => close(depot, through)));
    }
    await expect
      .poll(() => call("GET", `${tally}/retention`), patiently)
      .toMatch(/"expired_through":\d{13}/);

    await click("link", "Write");
    await writeDraft(page, readFileSync("../../examples/northgate/programs/missing.dl", "utf8"));
    await click("button", "Deploy…");
    await click("button", "Deploy");
    await page.getByLabel("Use only the facts since").fill("2026-03-01");
    expect(await page.getByRole("dialog").innerText()).not.toContain("`");
    await click("button", "Deploy");
    await see("on facts since 2026-03-01 00:00:00");
  });

  test("she sees a spare take over", async () => {
    await click("link", "Operate");
    const cells = rows(page, "Depots").filter({ hasText: "d000" }).getByRole("cell");
    const shown = () => Promise.all([2, 3].map((column) => cells.nth(column).innerText()));
    const pair = async (): Promise<string[]> => {
      const [depot] = JSON.parse(await call("GET", `${tally}/fleet`)).depots;
      return [depot.owner, depot.replica];
    };
    const isShown = async () => String(await shown()) === String(await pair());
    await expect.poll(isShown, patiently).toBe(true);

    // Any stall may have changed the pair since the fleet began. Later calls go to d000-a.
    const [lost, left] = (await pair()).includes("d000-b") ? ["b", "c"] : ["c", "b"];
    signal(`d000-${lost}`, "SIGKILL");
    await expect
      .poll(async () => (await shown()).sort(), patiently)
      .toEqual(["d000-a", `d000-${left}`]);
    await expect.poll(isShown, patiently).toBe(true);
  });

  test("she sees what a write-off leaves out, in the export too", async () => {
    for (const member of "abc") signal(`d001-${member}`, "SIGKILL");
    const writeOff = () => call("POST", `${tally}/depots/d001/write-off`, '{"reason": "a fire"}');
    await expect.poll(writeOff, patiently).toContain("a fire");
    await rows(page, "Depots").getByText("written off").waitFor();
    await close("d000", "2026-03-04T00:00:00Z");
    await click("link", "Watch");
    await rows(page, "Answers").getByText("without d001").waitFor();
    expect(await exported(page)).toMatch(/written_off,seal\r\nP1,d000,[^,]+,d001,/);
    await see("What was lost at d001 is left out");
  });

  test("she is signed out when her token is revoked", async () => {
    await call("DELETE", `${tally}/tokens/${ann.id}`);
    await see("does not accept that token");
  });
});
