import type { Page } from "playwright-core";
import { afterEach, beforeAll, describe, expect, test } from "vitest";
import {
  call,
  close,
  cluster,
  exported,
  hasTls,
  node,
  openPage,
  rows,
  scan,
  shoot,
  signal,
  writeDraft,
} from "./rig";

const MARKUP = `<img src=x onerror="window.ran=1;alert(1)"><script>window.ran=1</script>`;
const DEPOTS = ["d000", "d001", "d002"];

const closeAll = (through: string) => Promise.all(DEPOTS.map((depot) => close(depot, through)));
const faults = (faults: object) => call("PUT", `${cluster.proxy}/faults`, JSON.stringify(faults));

describe.skipIf(hasTls)("an analyst, with a real fleet", () => {
  const troubles: string[] = [];
  let page: Page;
  const see = (text: string | RegExp) => page.getByText(text).first().waitFor();
  const click = (role: "button" | "link" | "tab", name: string) =>
    page.getByRole(role, { name, exact: true }).click();

  beforeAll(async () => void (page = await openPage(troubles)));
  afterEach(() => expect(troubles).toEqual([]));

  test("signs in with a token that is good for it", async () => {
    await page.goto(node("t0").url);
    for (const [token, reply] of [
      ["wrong", "does not accept that token"],
      [node("d000-a").token!, "That is a depot's token"],
      [cluster.analyst_token, "No program runs yet"],
    ] as const) {
      await page.getByLabel("Token").fill(token);
      await click("button", "Sign in");
      await see(reply);
      await shoot(page, token === cluster.analyst_token ? "empty" : "sign-in");
    }
  });

  test("writes a program, and mends an error", async () => {
    await click("link", "Write a program");
    await page.getByLabel("Program").press("ControlOrMeta+a");
    await page.keyboard.press("Delete");
    await page.keyboard.type(
      ".decl missing(parcel: symbol, depot: symbol, last_seen: time)\n.output missing\n",
    );
    await page.keyboard.type("missing(p, d, t) :- scan{pa");
    await page.getByRole("option", { name: /^parcel/ }).click();
    await page.keyboard.type("p, depot: d, at: t}, !{ scan{parcel: p, at: u}, t < u }.");
    await see("1 error");
    await page
      .getByRole("list", { name: "Problems" })
      .getByText(/could never be final/)
      .first()
      .waitFor();
    expect(await page.getByRole("button", { name: "Deploy…" }).isDisabled()).toBe(true);
    await shoot(page, "error");

    for (const _ of " }.") await page.keyboard.press("ArrowLeft");
    await page.keyboard.type(", u <= t + 24h");
    await see("waits for scan from every depot until t + 24h");
    expect(await page.getByRole("figure", { name: "Plan" }).innerText()).toMatch(
      /signer never leaves[^]*Seal: scan[^]*Leaves the depots/,
    );
  });

  test("tries it, and deploys it", async () => {
    await click("tab", "Trial");
    await click("button", "Run trial");
    await rows(page, "Answers of the trial").getByText("P2").waitFor();
    await shoot(page, "trial");
    await click("button", "Deploy…");
    await shoot(page, "deploy");
    await click("button", "Deploy");
    await see("No answer is final yet");
    await shoot(page, "no-answers");
  });

  test("sees a final alert, and opens its seal", async () => {
    await scan("d000", "P1", "2026-03-02T08:00:00Z");
    await scan("d000", MARKUP, "2026-03-02T08:30:00Z");
    await scan("d001", "P2", "2026-03-03T10:00:00Z");
    await closeAll("2026-03-03T09:00:00Z");
    await rows(page, "Answers").getByText("P1", { exact: true }).click();
    await rows(page, "Evidence").first().waitFor();
    expect(
      (await rows(page, "Evidence").allInnerTexts()).map((row) => row.replaceAll("\n", " ")),
    ).toEqual([
      "d000 scan 2026-03-03 09:00:00 2",
      "d001 scan 2026-03-03 09:00:00 0",
      "d002 scan 2026-03-03 09:00:00 0",
    ]);
    await shoot(page, "seal");
  });

  test("asks why there is that alert, and why there is not another", async () => {
    const reasons = page.getByRole("list", { name: "Reasons" });
    await click("button", "Why?");
    await reasons.getByText("fact", { exact: true }).waitFor();
    expect(await reasons.innerText()).toMatch(/scan[^]*P1[^]*2026-03-02 08:00:00[^]*holds/);
    await shoot(page, "why-answer");
    await click("button", "Close");

    await click("button", "Why not…?");
    await page.getByRole("dialog").getByLabel("parcel").fill("P2 ");
    await click("button", "Explain");
    await see("It awaits d000, d001, d002.");
    await shoot(page, "why-not");

    const json = { verdict: "no candidate", awaits: [], tree: [], written_off: ["d007"] };
    await page.route("**/why", (route) => route.fulfill({ json }));
    await click("button", "Explain");
    await see("This leaves out what was lost at d007.");
    await page.unroute("**/why");
    await click("button", "Close");
  });

  test("runs the draft on the real facts, and sees a chart", async () => {
    await click("link", "Write");
    await click("tab", "Ask");
    await click("button", "Run on real facts");
    await see("complete through 2026-03-03 09:00:00");
    expect(await rows(page, "Answers of the question").count()).toBe(2);
    const chart = page.getByRole("figure", { name: "Answers over time" });
    expect(await chart.locator("rect title").allTextContents()).toEqual([
      "2026-03-02 08:00:00: 1",
      "2026-03-02 08:30:00: 1",
    ]);
    await shoot(page, "ask");
    await click("link", "Watch");
    await click("button", "Chart");
    await chart.waitFor();
    await shoot(page, "chart");
  });

  test("sees markup in a fact as text, which does not run", async () => {
    await rows(page, "Answers").getByText(MARKUP).click();
    await page.getByRole("complementary", { name: "Seal" }).getByText(MARKUP).waitFor();
    expect(await page.locator("main img, main script").count()).toBe(0);
    expect(await page.evaluate("window.ran")).toBeUndefined();

    // Had the console made that mistake, its policy would have stopped it.
    const blocked: string[] = [];
    const careless = await openPage(blocked);
    await careless.goto(node("t0").url);
    await expect(
      careless.evaluate((markup) => (document.body.innerHTML = markup), MARKUP),
    ).rejects.toThrow("TrustedHTML");
    await careless.close();
  });

  test("filters the answers, and exports them", async () => {
    await page.getByLabel(/^Filter/).fill("parcel=P1");
    await see("1 answer ·");
    expect(await exported(page)).toMatch(
      /^parcel,depot,last_seen,seal\r\nP1,d000,2026-03-02T08:00:00.000Z,[\w-]+\r\n$/,
    );
  });

  test("matches whole values, and exports all rows while the page is still loading", async () => {
    await page.getByLabel(/^Filter/).fill("parcel=P");
    await see("Nothing matches the filter");
    await page.getByLabel(/^Filter/).fill("last_seen=2026-03-02T08:00:00.000Z");
    await see("1 answer ·");

    const slow = await openPage(troubles);
    await slow.addInitScript(() => {
      const real = fetch;
      window.fetch = async (url, init) =>
        String(url).endsWith("/answers") ? new Response(new ReadableStream()) : real(url, init);
    });
    await slow.goto(`${node("t0").url}/#token=${cluster.analyst_token}`);
    await slow.getByText("loading", { exact: true }).waitFor();
    expect((await exported(slow)).trimEnd().split("\r\n")).toHaveLength(3);
    await slow.close();
  });

  test("is warned of a depot that refuses scans", async () => {
    await click("link", "Operate");
    signal("d001-b", "SIGSTOP");
    try {
      await see("Scans are refused at d001");
      await page.locator(".stat", { hasText: "Depots serving" }).getByText("2 of 3").waitFor();
      await click("link", "Why not yet");
      await rows(page, "Furthest behind").getByText("takes no facts").waitFor();
    } finally {
      signal("d001-b", "SIGCONT");
    }
    await see("No depot is behind");
    await click("link", "Watch");
  });

  test("finds a depot that is cut off named", async () => {
    await click("link", "Why not yet?");
    await see("It only waits for time to pass");
    await shoot(page, "on-time");
    await faults({ cut: ["d002"] });
    await scan("d000", "too late", "2026-03-01T00:00:00Z", "?late=keep");
    await closeAll("2026-03-04T12:00:00Z");
    await page.getByRole("heading", { name: "Held back by d002", exact: true }).waitFor();
    await see(/It has not moved since/);
    await page.getByRole("button", { name: /^d002: silent/ }).waitFor();
    await shoot(page, "held-back");

    const body =
      '{"held":[{"relation":"r","row":{"n":340123450000000017},"awaits":["d002"]},{"relation":"missing","row":{"last_seen":1000},"awaits":["d002"]}]}';
    await page.route("**/held", (route) => route.fulfill({ body }));
    await click("button", "Show what is held back");
    await see("r(340123450000000017)");
    await see("missing(1970-01-01 00:00:01)");

    await click("link", "Operate");
    await see("silent: d002");
    await page.locator(".stat", { hasText: "Late facts kept" }).getByText("at 1 depot").waitFor();
    await shoot(page, "operate");
  });

  test("can follow the advice that a question gets while that depot is silent", async () => {
    await click("link", "Write");
    await click("tab", "Ask");
    expect(await rows(page, "Answers of the question").first().innerText()).toContain("d000");
    await click("button", "Run on real facts");
    await page.getByRole("alert").locator("code", { hasText: "through" }).waitFor();
    await page.getByLabel("through", { exact: true }).fill("2026-03-04 12:00");
    const [sent] = await Promise.all([
      page.waitForResponse("**/ask?*"),
      click("button", "Run on real facts"),
    ]);
    expect(sent.headers()["tallymark-through"]).toBe(String(Date.parse("2026-03-04T12:00Z")));
    await click("button", "Cancel");
  });

  test("gets the answer that was held back when the depot is heard again, at another node too", async () => {
    await page.goto(`${node("t1").url}/#token=${cluster.analyst_token}`);
    await see("Answers are held back by d002");
    expect(page.url()).not.toContain(cluster.analyst_token);
    await see("2 answers ·");
    await faults({});
    await rows(page, "Answers").getByText("P2", { exact: true }).waitFor();
  });

  test("sees the answers of a program whose source would now be refused", async () => {
    const json = { accepted: false, diagnostics: [] };
    await page.route("**/drafts/analysis", (route) => route.fulfill({ json }));
    await page.reload();
    await rows(page, "Answers").getByText("P2", { exact: true }).waitFor();
    await page.unroute("**/drafts/analysis");
  });

  test("opens a copy, and gets the earlier draft back after a visit to another page", async () => {
    const editor = page.getByLabel("Program", { exact: true });
    await click("link", "Write");
    await writeDraft(page, "// my draft");
    for (const getBack of [
      () => editor.press("ControlOrMeta+z"),
      () => click("button", "Bring it back"),
    ]) {
      await click("link", "Watch");
      await click("link", "Open a copy");
      await see("Your earlier draft has been set aside");
      await click("link", "Operate");
      await click("link", "Write");
      await getBack();
      await editor.getByText("// my draft").waitFor();
    }
  });

  test("replaces the program by an edited copy, and goes back", async () => {
    const editor = page.getByLabel("Program", { exact: true });
    await click("link", "Watch");
    await click("link", "Open a copy");
    await see("Your earlier draft has been set aside");
    await editor.press("ControlOrMeta+End");
    await page.keyboard.press("ArrowLeft");
    await page.keyboard.type(", t > 5");
    await click("button", "Deploy…");
    await see("this draft becomes its next version");
    await page.getByLabel("Give answers from").fill("2026-03-04 12:00:00");
    await page.getByRole("dialog").getByRole("combobox").selectOption("background");
    await shoot(page, "replace");
    await click("button", "Replace");
    await click("button", "Versions");
    await see(/Version 2, replaced .* after 2026-03-04 12:00:00/);
    await click("button", "Go back to this");
    await expect
      .poll(
        async () =>
          (await call("GET", `${node("t1").url}/v1/programs/missing/versions`)).match(/"cause"/g),
        { timeout: 60_000 },
      )
      .toHaveLength(3);
    await page.reload();
    await see(", all answers");
    expect(await page.getByLabel("Priority").inputValue()).toBe("background");
  });

  test("has every button in view, with a long name and on a phone", async () => {
    const name = "parcels_that_".padEnd(55, "w");
    const url = `${node("t1").url}/v1/programs/${name}`;
    await call("PUT", url, ".decl r(t: time)\n.output r\nr(t) :- scan{at: t}.");
    const admin = await openPage(troubles);
    await admin.goto(`${node("t1").url}/#token=${cluster.token}`);
    await rows(admin, "Programs").getByText(name).click();
    await admin.getByText(/complete through/).waitFor();
    const cutOff = () =>
      admin
        .locator(".top > *, .toolbar > *, .stat")
        .evaluateAll((all) =>
          all
            .filter(
              (one) =>
                one.getBoundingClientRect().right > innerWidth ||
                (one.matches(".whole") && one.scrollWidth > one.clientWidth),
            )
            .map((one) => one.textContent),
        );
    for (const width of [1280, 375]) {
      await admin.setViewportSize({ width, height: 800 });
      expect(await cutOff(), `at ${width}`).toEqual([]);
      await shoot(admin, `watch-${width}`);
    }
    for (const [link, sign] of [
      ["Open a copy", "no problems"],
      ["Operate", "Depots serving"],
      ["Why not yet", "Complete through"],
    ] as const) {
      await admin.getByRole("link", { name: link, exact: true }).click();
      await admin.getByText(sign).waitFor();
      expect(await cutOff(), link).toEqual([]);
      await shoot(admin, `phone-${link}`);
    }

    await admin.getByRole("link", { name: "Write" }).click();
    await admin.getByRole("button", { name: "Deploy…" }).click();
    expect(await admin.getByLabel("Name").inputValue()).toBe(name);
    await admin.close();
    await call("DELETE", url);
  });

  test("restricts the program to a group", async () => {
    await page.getByRole("button", { name: /^Who may read/ }).click();
    await page.getByLabel("Restrict it").check();
    await page.getByLabel("Groups, one on each line").fill("finance");
    await shoot(page, "readers");
    await click("button", "Save");
    await page
      .getByRole("button", { name: /^Who may read/ })
      .getByText("finance")
      .waitFor();
  });

  test("deletes the program", async () => {
    await click("button", "Delete");
    await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
    await see("No program runs yet");
  });

  test("saves a module, and imports it", async () => {
    await click("link", "Write a program");
    await writeDraft(page, "\n\n\n.decl seen(p: symbol)\nseen(p) :- scan{parcel: p}.");
    await click("tab", "Modules");
    await page.getByLabel("Module", { exact: true }).fill("parcels");
    await click("button", "Save the draft as a module");
    await click("button", "parcels");
    await see("It is imported by");
    await writeDraft(page, ".import parcels .decl o(p: symbol) .output o o(p) :- parcels.seen(p).");
    await shoot(page, "modules");
    await click("tab", "Rules");
    await see("line 5 of parcels");
  });
});
