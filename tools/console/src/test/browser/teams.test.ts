import type { Page } from "playwright-core";
import { afterEach, beforeAll, beforeEach, describe, expect, test } from "vitest";
import { call, close, node, openPage, rows, scan, signal, writeDraft } from "./rig";

/** That of an analyst in the group `finance`, from an identity provider. */
const ann = process.env.OIDC_TOKEN!;
const rules = (mark: string) =>
  `// ${mark}\n.decl r(parcel: symbol, at: time)\n.output r\nr(p, t) :- scan{parcel: p, at: t}.`;

describe.runIf(ann)("several people and tabs, on a fleet with faults", () => {
  const troubles: string[] = [];
  const tally = `${node("t0").url}/v1`;
  let page: Page;
  const see = (text: string | RegExp) => page.getByText(text).first().waitFor();
  const click = (role: "button" | "link" | "tab", name: string, on = page) =>
    on.getByRole(role, { name, exact: true }).click();
  const editor = (on = page) => on.getByLabel("Program", { exact: true });
  const issue = async (name: string, role: string): Promise<string> =>
    JSON.parse(await call("POST", `${tally}/tokens`, JSON.stringify({ name, role }))).token;
  const readersOf = async (name: string) =>
    JSON.parse(await call("GET", `${tally}/programs/${name}`)).readers;
  async function signIn(token: string, on = page) {
    await on.getByLabel("Token").fill(token);
    await click("button", "Sign in", on);
    await on.getByRole("banner").locator("b").waitFor();
  }
  async function watchNew(name: string, query = "", source = rules(name)) {
    await call("PUT", `${tally}/programs/${name}${query}`, source, ann);
    await page.goto(`${node("t0").url}/#/watch/${name}`);
    await page.getByRole("heading", { name, exact: true }).waitFor();
  }

  beforeAll(async () => {
    await scan("d000", "P1", "2026-03-02T08:00:00Z");
    await scan("d001", "P2", "2026-03-09T08:00:00Z");
    await Promise.all(["d000", "d001"].map((depot) => close(depot, "2026-03-10T00:00:00Z")));
  });
  beforeEach(async () => {
    page = await openPage(troubles);
    await page.goto(node("t0").url);
    await signIn(ann);
  });
  afterEach(async () => {
    await page.context().close();
    expect(troubles).toEqual([]);
  });

  test("the browser's next user gets none of a restricted program's rules, and no draft", async () => {
    await click("link", "Write");
    await writeDraft(page, rules("hush"));
    await click("button", "Deploy…");
    await page.getByLabel("Readers").fill("finance");
    await click("button", "Deploy");
    await see("2 answers");
    await click("button", "Sign out");
    expect(await page.evaluate("JSON.stringify([localStorage, sessionStorage])")).not.toContain(
      "hush",
    );

    await signIn(ann);
    await click("link", "Write");
    await writeDraft(page, "// unfinished");
    await click("button", "Sign out");
    await signIn(await issue("bob", "analyst"));
    await editor().waitFor();
    expect(await page.locator("main").innerText()).not.toMatch(/hush|unfinished/);
    await click("button", "Sign out");
    await signIn(ann);
    await editor().getByText("// unfinished").waitFor();
  });

  test("two tabs keep two drafts, and a closed tab's can be had back", async () => {
    await click("link", "Write");
    await writeDraft(page, "// first");
    const other = await page.context().newPage();
    await other.goto(`${node("t0").url}/#/write`);
    await signIn(ann, other);
    await writeDraft(other, "// second");
    await click("link", "Operate");
    await click("link", "Write");
    expect(await editor().innerText()).toBe("// first");
    await other.close();
    await click("button", "Bring it back");
    await editor().getByText("// second").waitFor();
  });

  test("every draft that a copy displaces is kept", async () => {
    await watchNew("copied");
    for (const text of ["// one", "// two"]) {
      await click("link", "Write");
      await writeDraft(page, text);
      await page.goto(`${node("t0").url}/#/watch/copied`);
      await click("link", "Open a copy");
      await editor().getByText("// copied").waitFor();
    }
    expect(await page.getByRole("button", { name: "Bring it back" }).count()).toBe(2);
  });

  test("a lock that was opened before a restriction does not lift it", async () => {
    await watchNew("raced");
    await click("button", "Who may read raced");
    await page.getByLabel("Restrict it").check();
    await page.getByLabel("Restrict it").uncheck();
    await call("PUT", `${tally}/programs/raced/readers`, '{"groups": ["audit"]}');
    const [reply] = await Promise.all([
      page.waitForResponse("**/readers"),
      click("button", "Save"),
    ]);
    expect(reply.status()).toBe(412);
    expect(await readersOf("raced")).toEqual(["audit"]);
  });

  test("the lock takes commas between groups, and within quotes", async () => {
    await watchNew("shared");
    await click("button", "Who may read shared");
    await page.getByLabel("Restrict it").check();
    await page.getByLabel("Groups").fill('finance, audit\n"cn=a,ou=b"');
    await click("button", "Save");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    expect(await readersOf("shared")).toEqual(["audit", "cn=a,ou=b", "finance"]);
  });

  test.each([[["finance"]], [[]]])(
    "a copy of a program for %j is restricted too",
    async (groups) => {
      const name = `for${groups.length}`;
      await watchNew(name, `?readers=${groups.join()}`);
      await click("link", "Open a copy");
      await editor().getByText(`// ${name}`).waitFor();
      await click("button", "Deploy…");
      await page.getByLabel("Name").fill(`${name}_copy`);
      await click("button", "Deploy");
      await see("2 answers");
      expect(await readersOf(`${name}_copy`)).toEqual(groups);
    },
  );

  test("and so is one that undo brings back", async () => {
    await watchNew("undone", "?readers=finance");
    await click("link", "Open a copy");
    await editor().getByText("// undone").waitFor();
    await page.getByLabel("Examples").selectOption("1");
    await editor().getByText("// undone").waitFor({ state: "detached" });
    await editor().press("ControlOrMeta+z");
    await editor().getByText("// undone").waitFor();
    await click("button", "Deploy…");
    await page.getByLabel("Name").fill("undone_copy");
    await click("button", "Deploy");
    await see("2 answers");
    expect(await readersOf("undone_copy")).toEqual(["finance"]);
  });

  test("a copy of a program that works at the depots is asked and deployed there", async () => {
    await watchNew("local", "?local_work=depots");
    await click("link", "Open a copy");
    await editor().getByText("// local").waitFor();
    await click("tab", "Ask");
    const [asked] = await Promise.all([
      page.waitForRequest(/\/v1\/ask/),
      page.getByRole("button", { name: "Run on real facts" }).click(),
    ]);
    await click("button", "Deploy…");
    await page.getByLabel("Name").fill("local_copy");
    const [deployed] = await Promise.all([
      page.waitForRequest((request) => request.method() === "PUT"),
      click("button", "Deploy"),
    ]);
    await page.getByRole("heading", { name: "local_copy", exact: true }).waitFor();
    expect(
      [asked, deployed].map((one) => new URL(one.url()).searchParams.get("local_work")),
    ).toEqual(["depots", "depots"]);
  });

  test("an author who has lost a grant is told so, and can delete the program", async () => {
    await watchNew("held", "", ".decl r(p: symbol) .output r r(p) :- customs{parcel: p}.");
    await call("PUT", `${tally}/grants/customs`, '{"groups": ["audit"]}');
    await see("not granted to your groups");
    await click("button", "Delete");
    await page.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
    await expect
      .poll(() => call("GET", `${tally}/programs`), { timeout: 60_000 })
      .not.toContain('"held"');
  });

  test("a question's span ends at its `through`", async () => {
    await click("link", "Write");
    await writeDraft(page, rules("question"));
    await click("tab", "Ask");
    await page.getByLabel("The answers of").selectOption("the last 24 hours");
    await page.getByLabel("through", { exact: true }).fill("2026-03-03 00:00");
    await page.getByRole("button", { name: "Run on real facts" }).dblclick();
    await see("complete through 2026-03-03");
    await rows(page, "Answers of the question").getByText("P1").waitFor();
  });

  test("a filtered, paused view outlasts a replacement", async () => {
    await watchNew("edited");
    await see("2 answers");
    await page.getByLabel(/^Filter/).fill("parcel=P1");
    await click("button", "Pause");
    await Promise.all([
      page.waitForResponse("**/edited/rows?limit=1"),
      call(
        "PUT",
        `${tally}/programs/edited?replace=true`,
        rules("again").replace(/\.$/, ", t > 5."),
        ann,
      ),
    ]);
    expect(await page.getByLabel(/^Filter/).inputValue()).toBe("parcel=P1");
    await see("paused");
  });

  test("a filter does not call its result complete once older answers are dropped", async () => {
    await page.evaluate(() => {
      const real = fetch;
      const events = Array.from({ length: 120_000 }, (_, at) => {
        const answer = { relation: "r", row: { parcel: `P${at}`, at }, seal: { id: null } };
        return `event: answer\ndata: ${JSON.stringify(answer)}\n\n`;
      });
      events.push('event: progress\ndata: {"through": 1800000000000}\n\n');
      const bytes = new TextEncoder().encode(events.join(""));
      window.fetch = async (url, init) =>
        String(url).endsWith("/many/answers")
          ? new Response(new ReadableStream({ start: (stream) => stream.enqueue(bytes) }))
          : real(url, init);
    });
    await watchNew("many");
    await see("older ones");
    await page.getByLabel(/^Filter/).fill("parcel=P7");
    await see("0 answers among the newest");
    expect(await page.locator("main").innerText()).not.toContain("complete");
  });

  test("dead spares and members, a dead depot and a lost quorum are each named", async () => {
    await watchNew(
      "counted",
      "",
      `.decl n(d: time, n: number) .output n
      n(d, n) :- scan{at: t}, d = bucket(t, 1d), n = count : { scan{at: u}, bucket(u, 1d) = d }.`,
    );
    await scan("d000", "P3", "2026-03-10T08:00:00Z");
    await click("link", "Operate");
    const spared = page.locator(".stat", { hasText: "Depots with a spare" });
    await spared.getByText("2 of 2").waitFor();
    for (const name of ["d000-c", "d001-a"]) signal(name, "SIGKILL");
    await see(/No spare is ready at d000.*d001/);
    await spared.getByText("0 of 2").waitFor();

    const reader = await page.context().newPage();
    await reader.goto(`${node("t0").url}/#/watch/counted`);
    await signIn(await issue("rob", "reader"), reader);
    for (const name of ["d001-b", "d001-c"]) signal(name, "SIGKILL");
    await reader.getByText("Answers are held back by d001").waitFor();

    signal("t2", "SIGKILL");
    await see("No reply comes from t2.");
    expect(await page.getByRole("region", { name: "t2" }).innerText()).not.toContain(
      "take one over",
    );
    signal("t1", "SIGKILL");
    await see("The catalog has no quorum");
  });
});
