import type { Page } from "playwright-core";
import { afterEach, beforeAll, beforeEach, describe, expect, test } from "vitest";
import type { Fleet } from "../../main/web/api/types";
import {
  call,
  close,
  cluster,
  exported,
  node,
  openPage,
  rows,
  scan,
  shoot,
  signal,
  writeDraft,
} from "./rig";

const rules = (status: string) =>
  `.decl r(parcel: symbol, at: time) .output r\nr(p, t) :- scan{parcel: p, at: t, status: ${status}}.`;
const SOUND = rules('"arrive"');
const PATIENTLY = { timeout: 60_000 };

describe.runIf(process.env.FAULTS)("the console does not mislead", () => {
  const troubles: string[] = [];
  /** A tally node with no twin of shard 0, and the two that have one. */
  let url: string;
  let twins: string[];
  let page: Page;
  const see = (text: string | RegExp) => page.getByText(text).first().waitFor();
  const click = (role: "button" | "link" | "tab", name: string) =>
    page.getByRole(role, { name, exact: true }).click();
  const main = () => page.locator("main").innerText();
  const fleet = async (): Promise<Fleet> => JSON.parse(await call("GET", `${url}/v1/fleet`));
  /** The console opens its first program by itself, which could undo an earlier move. */
  async function watch(name: string) {
    await page.waitForURL(({ hash }) => !/^#(token=.*|\/watch)$/.test(hash));
    await page.goto(`${url}/#/watch/${name}`);
    await page.reload();
    expect(new URL(page.url()).hash).toBe(`#/watch/${name}`);
  }
  async function watchNew(name: string) {
    await call("PUT", `${url}/v1/programs/${name}`, SOUND);
    await watch(name);
    await rows(page, "Answers").getByText("P1").waitFor();
  }
  async function openAsk(source = SOUND) {
    await click("link", "Write");
    await writeDraft(page, source);
    await click("tab", "Ask");
  }
  /** Whether the page shows all of the text, and no box around it cuts it off. */
  const isWhole = (text: string) =>
    page.getByText(text).evaluate((element) => {
      const { right } = element.getBoundingClientRect();
      return (
        right <= Math.min(innerWidth, element.parentElement!.getBoundingClientRect().right + 1)
      );
    });

  beforeAll(async () => {
    url = node("t0").url;
    twins = (await fleet()).twins.filter(({ shard }) => shard === 0).map((twin) => twin.node);
    url = node(["t0", "t1", "t2"].find((name) => !twins.includes(name))!).url;
    await scan("d000", "P1", "2026-03-02T08:00:00Z");
    await scan("d002", "P2", "2026-03-02T09:00:00Z");
    await close("d002", "2026-03-02T13:00:00Z");
    for (const depot of ["d000", "d001"]) await close(depot, "2026-03-02T16:00:00Z");
  });
  beforeEach(async () => {
    page = await openPage(troubles);
    await page.goto(`${url}/#token=${cluster.token}`);
  });
  afterEach(async ({ task }) => {
    await shoot(page, `faults-${task.name.replace(/\W+/g, "-")}`);
    await page.context().close();
    expect(troubles).toEqual([]);
  });

  test("a span that has no known end is said to be all history", async () => {
    await openAsk();
    await page.getByLabel("The answers of").selectOption("the last hour");
    await click("button", "Run on real facts");
    await see("These answers are of all history");
  });

  test("forgotten quotes get a warning in the editor and from a question", async () => {
    await openAsk(rules("arrive"));
    await page.getByRole("list", { name: "Problems" }).getByText("is used only once").waitFor();
    await click("button", "Run on real facts");
    await page.getByRole("alert").getByText("is used only once").waitFor();
  });

  test("the warnings of a replacement, and of going back, are shown until dismissed", async () => {
    await watchNew("edited");
    await click("link", "Open a copy");
    await page.getByLabel("Program", { exact: true }).getByText('"arrive"').waitFor();
    await writeDraft(page, rules("pickup"));
    await see("1 warning");
    await click("button", "Deploy…");
    await click("button", "Replace");
    await page.getByRole("heading", { name: "edited" }).waitFor();
    await page.reload();
    await see("is used only once");
    await click("button", "Dismiss");
    expect(await main()).not.toContain("is used only once");

    await call("PUT", `${url}/v1/programs/edited?replace=true&start=2026-03-09T00:00:00Z`, SOUND);
    await page.reload();
    await click("button", "Versions");
    await page.locator("p", { hasText: "Version 2" }).getByRole("button").click();
    await see("is used only once");
  });

  test("a version that begins later is not said to run", async () => {
    await watchNew("later");
    await call(
      "PUT",
      `${url}/v1/programs/later?replace=true&start=2026-03-09T00:00:00Z`,
      rules('"x"'),
    );
    await page.reload();
    // The buttons move as the page learns who the caller is, and a click can then miss.
    await rows(page, "Answers").getByText("P1").waitFor();
    await page.getByRole("button", { name: "Delete" }).waitFor();
    await click("button", "Versions");
    const line = (version: number) => page.locator("p", { hasText: `Version ${version}` });
    const shown = () => page.getByRole("dialog").allInnerTexts();
    await expect.poll(shown, PATIENTLY).toEqual([expect.stringMatching(/Version 1.*running/)]);
    await line(1).getByText("running").waitFor();
    await line(2).getByText("not begun").waitFor();
  });

  test("an answer and its seal show its version, and that it caught up", async () => {
    await watchNew("marked");
    await page.addInitScript(() => {
      const real = fetch;
      const answer = {
        relation: "r",
        row: { parcel: "P9", at: 5 },
        seal: { id: null },
        version: 7,
        catch_up: true,
      };
      const bytes = new TextEncoder().encode(`event: answer\ndata: ${JSON.stringify(answer)}\n\n`);
      window.fetch = async (url, init) =>
        String(url).endsWith("/answers")
          ? new Response(new ReadableStream({ start: (stream) => stream.enqueue(bytes) }))
          : real(url, init);
    });
    await page.reload();
    await rows(page, "Answers").getByText("7 catch-up").click();
    await page.getByRole("complementary", { name: "Seal" }).getByText("7 catch-up").waitFor();
    const [asked] = await Promise.all([page.waitForRequest(/\/why/), click("button", "Why?")]);
    expect(asked.url(), "a time in 1970 needs its unit").toContain("time_unit=ms");
    await click("button", "Close");
  });

  test("a result is marked as old once the draft or a time has changed", async () => {
    await openAsk();
    for (const change of [
      () => writeDraft(page, `${SOUND} `),
      () => page.getByLabel("through", { exact: true }).fill("2026-03-02 12:00"),
      () => page.getByLabel("The answers of").selectOption("the last 24 hours"),
    ]) {
      await click("button", "Run on real facts");
      await page.getByText("changed since this run").waitFor({ state: "detached" });
      await see("complete through");
      await change();
      await see("changed since this run");
      expect(await isWhole("changed since this run")).toBe(true);
      expect(await main()).not.toContain("complete through");
    }
  });

  test("a span that a depot has not closed is not called complete", async () => {
    const lags = async () => (await fleet()).depots.map((one) => one.behind_ms);
    await expect.poll(lags, PATIENTLY).toEqual([0, 0, 3 * 3_600_000]);
    await openAsk();
    await page.getByLabel("The answers of").selectOption("the last 6 hours");
    await click("button", "Run on real facts");
    await see("complete only through 2026-03-02 13:00:00");
    await see("Not closed that far: d002.");
    await page.getByLabel("The answers of").selectOption("the last hour");
    await click("button", "Run on real facts");
    await see("not complete");
    await see("Nothing in this span was final yet. Not closed that far: d002.");
  });

  test("a question about the future says whom it waits for", async () => {
    await openAsk();
    await page.getByLabel("through", { exact: true }).fill("2026-03-02 15:00");
    await click("button", "Run on real facts");
    await see("It waits for a close through 2026-03-02 15:00:00. Not closed that far: d002.");
  });

  test("a draft with no bound runs as of a time, and says how many rows wait", async () => {
    await openAsk(`.decl n(scans: number) .output n n(c) :- c = count : scan{}.
.decl quiet(parcel: symbol) .output quiet
quiet(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.`);
    await page.getByText("could never be final").first().waitFor();
    await page.getByLabel("As of then").check();
    await click("button", "Run on real facts");
    await see("complete through 2026-03-02 13:00:00");
    await see("1 final answer");
    await see("2 more rows would come later");
  });

  test("a question that has skipped a depot is not called complete", async () => {
    const question = { through: 5, outputs: { r: [{ name: "parcel", type: "symbol" }] } };
    const lines = [{ question }, { done: false, unreached: ["d002"] }];
    await page.route("**/ask?*partial=true*", (route) =>
      route.fulfill({ body: lines.map((line) => `${JSON.stringify(line)}\n`).join("") }),
    );
    await openAsk();
    await page.getByLabel("Skip silent depots").check();
    await click("button", "Run on real facts");
    await see("No reply came from d002.");
    await see("not complete");
  });

  test("a state shows the tuples that hold, and the time at which they do", async () => {
    const source = `.state open(parcel: symbol) .output open
+open(p) @ t :- scan{parcel: p, at: t}.
-open(p) @ t + 1h :- scan{parcel: p, depot: "d000", at: t}.`;
    await call("PUT", `${url}/v1/programs/open`, source);
    const progress = async () => JSON.parse(await call("GET", `${url}/v1/programs/open/rows`));
    await expect.poll(progress, PATIENTLY).toMatchObject({ through: Date.UTC(2026, 2, 2, 13) });
    await watch("open");
    await rows(page, "Answers").getByText("delete").waitFor();
    await click("tab", "Holding now");
    await see("1 tuple as of 2026-03-02 13:00:00");
    expect(await exported(page)).toMatch(/^parcel,seal\r\nP2,\S+\r\n$/);
  });

  test("a filter outlasts a reload", async () => {
    await watchNew("filtered");
    await page.getByLabel(/^Filter/).fill("parcel=P2");
    await see("1 answer ·");
    await page.reload();
    await rows(page, "Answers").getByText("P2").waitFor();
    expect(await page.getByLabel(/^Filter/).inputValue()).toBe("parcel=P2");
  });

  test("an export says that it has more than the paused page", async () => {
    await watchNew("paused");
    await see("2 answers ·");
    await click("button", "Pause");
    await scan("d002", "P3", "2026-03-02T14:00:00Z");
    await see("paused, 1 new");
    expect(await exported(page)).toContain("P3");
    await see(/The export has 3 rows.* paused at 2 rows/);
  });

  test("a verdict goes when another row is typed", async () => {
    await watchNew("explained");
    await click("button", "Why not…?");
    await page.getByRole("dialog").getByLabel("parcel").fill("P1");
    await click("button", "Explain");
    await see("These rules and facts give it");
    await page.getByRole("dialog").getByLabel("parcel").fill("P404");
    await page.getByText("These rules and facts give it").waitFor({ state: "detached" });
  });

  test("a stale dialog of readers says so plainly, and shows the present ones", async () => {
    await watchNew("raced");
    await click("button", "Who may read raced");
    await page.getByLabel("Restrict it").check();
    await call("PUT", `${url}/v1/programs/raced/readers`, '{"groups": ["audit"]}');
    await click("button", "Save");
    await see("Somebody has changed this");
    expect(await main()).not.toContain("If-Match");
    await expect.poll(() => page.getByLabel("Groups").inputValue(), PATIENTLY).toBe("audit");
  });

  test("the editor's verdict fits on a phone", async () => {
    await page.setViewportSize({ width: 375, height: 800 });
    await click("link", "Write");
    await see("no problems");
    expect(await isWhole("no problems")).toBe(true);
  });

  test("a silent depot is named though no answer is pending", async () => {
    await watchNew("frozen");
    for (const name of ["d002-a", "d002-b"]) signal(name, "SIGKILL");
    await see(/nothing is heard from .*d002/);
    expect(await page.getByText("live", { exact: true }).count()).toBe(0);
    const depot = async () => (await fleet()).depots[2];
    await expect.poll(depot, PATIENTLY).toHaveProperty("silent", true);
    expect(await depot(), "it may only be cut off").not.toHaveProperty("takes_facts");
    await shoot(page, "silent-watch");
    await click("link", "Why not yet");
    await rows(page, "Programs")
      .getByText(/nothing is heard from .*d002/)
      .first()
      .waitFor();
  });

  test("a depot that is written off raises no alarm", async () => {
    await call("POST", `${url}/v1/depots/d002/write-off`, '{"reason": "fire"}');
    await click("link", "Operate");
    await rows(page, "Depots").getByText("written off").waitFor();
    await page.locator(".stat", { hasText: "Depots serving" }).getByText("2 of 2").waitFor();
    expect(await main()).not.toMatch(/refused at.*d002/);
  });

  test("and a question can go without its facts", async () => {
    await openAsk();
    await click("button", "Run on real facts");
    await see(/d002 with a clock up to 2026-03-02T.* are written off/);
    await page.getByLabel("on facts since").fill("2026-03-02");
    await click("button", "Run on real facts");
    await see(/complete through .*without d002/);
    await rows(page, "Answers of the question").getByText("P1").waitFor();
  });

  test("with no twin of a shard, no program looks well", async () => {
    await page.goto(`${url}/#/watch/frozen`);
    await see("live");
    for (const name of twins) signal(name, "SIGKILL");
    await see(/no twin of shard 0.* replies/);
    expect(await page.getByText("live", { exact: true }).count()).toBe(0);
    await shoot(page, "no-twin-watch");
    await click("link", "Why not yet");
    await rows(page, "Programs")
      .getByText(/no twin of shard 0/)
      .first()
      .waitFor();
  });

  test("what no twin tells is not shown as nought", async () => {
    await click("link", "Operate");
    await see("has heard from no");
    expect(await main()).not.toContain("It is it");
    expect(await rows(page, "Depots").first().innerText()).toMatch(/not known\s+not known$/);
  });

  test("the alarm of the quorum stays on from one call to the next", async () => {
    await click("link", "Operate");
    await see("The catalog has no quorum");
    await page.waitForRequest("**/v1/grants");
    await page.waitForResponse("**/v1/grants");
    expect(await main()).toContain("The catalog has no quorum");
  });
});
