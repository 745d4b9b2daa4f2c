import type { Page } from "playwright-core";
import { afterEach, beforeAll, describe, expect, test } from "vitest";
import { call, close, cluster, node, openPage, rows, shoot, writeDraft } from "./rig";

describe.runIf(process.env.OFFICE)("on a fleet with an office", () => {
  const troubles: string[] = [];
  let page: Page;
  const click = (role: "button" | "link" | "tab", name: string) =>
    page.getByRole(role, { name, exact: true }).click();
  const post = (site: string, stream: string, ...lines: object[]) =>
    call(
      "POST",
      `${node(`${site}-a`).url}/v1/facts/${stream}`,
      lines.map((line) => JSON.stringify(line)).join("\n"),
    );
  async function answers() {
    await click("button", "Run on real facts");
    await page.getByText("complete through").first().waitFor();
    return (await rows(page, "Answers of the question").allInnerTexts()).join(" ");
  }

  beforeAll(async () => {
    page = await openPage(troubles);
    await post(
      "office",
      "account",
      { customer: "ann", at: "2026-03-01T00:00:00Z", level: "economy" },
      { customer: "ann", at: "2026-03-02T12:00:00Z", level: "express" },
      { customer: "bob", at: "2026-03-01T00:00:00Z", level: "standard" },
      { customer: "bob", at: "2026-03-02T12:00:00Z", _deleted: true },
    );
    const booking = { parcel: "P1", depot: "d000", at: "2026-03-02T08:00:00Z", customer: "ann" };
    await post("d000", "booked", booking);
    await page.goto(node("t0").url);
    await page.getByLabel("Token").fill(cluster.analyst_token);
    await click("button", "Sign in");
    await click("link", "Write");
    await click("tab", "Schema");
  });
  afterEach(() => expect(troubles).toEqual([]));

  test("before any close there is no time to show a reference as of", async () => {
    await click("button", "Ask for the rows of account");
    await page.getByText("The depots have not all closed").waitFor();
  });

  test("its current rows are a click away", async () => {
    await close("office", "2026-03-04T00:00:00Z");
    await close("d000", "2026-03-03T00:00:00Z");
    await shoot(page, "references");
    await click("button", "Ask for the rows of account");
    await page.getByLabel("Program", { exact: true }).getByText("account_rows").first().waitFor();
    const shown = await answers();
    await shoot(page, "reference-rows");
    expect(shown).toMatch(/ann[^]*express/);
    expect(shown).not.toMatch(/bob|economy/);
  });

  test("also while the office is behind, and after a question about an earlier time", async () => {
    await close("d000", "2026-03-09T00:00:00Z");
    await page.getByLabel("through", { exact: true }).fill("2026-03-01 08:00");
    await click("tab", "Schema");
    await click("button", "Ask for the rows of account");
    await page.getByLabel("Program", { exact: true }).getByText("2026-03-04").first().waitFor();
    expect(await answers()).toMatch(/ann[^]*express/);
  });

  test("a draft reads it as of each fact", async () => {
    await writeDraft(
      page,
      `.decl levels(parcel: symbol, level: symbol) .output levels
levels(p, l) :- booked{parcel: p, customer: c, at: t}, account{customer: c, level: l} @ t.`,
    );
    await click("button", "Run on real facts");
    await rows(page, "Answers of the question").getByText("economy").waitFor();
  });
});
