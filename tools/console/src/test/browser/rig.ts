import { readFileSync } from "node:fs";
import { type Browser, chromium, type Page } from "playwright-core";
import { afterAll, beforeAll } from "vitest";

type Cluster = {
  token: string;
  analyst_token: string;
  proxy: string;
  nodes: { name: string; url: string; token?: string; pid_file: string }[];
};

/** A running fleet, which ConsoleIT starts. */
export const cluster: Cluster = JSON.parse(readFileSync(process.env.CLUSTER!, "utf8"));
export const node = (name: string) => cluster.nodes.find((one) => one.name === name)!;
export const signal = (name: string, which: NodeJS.Signals) =>
  process.kill(Number(readFileSync(node(name).pid_file, "utf8")), which);

/** That fleet is for secure.test.ts. The other has three depots, no spares, and the fault proxy. */
export const hasTls = node("t0").url.startsWith("https:");

export const scan = (depot: string, parcel: string, at: string, query = "") =>
  call(
    "POST",
    `${node(`${depot}-a`).url}/v1/facts/scan${query}`,
    JSON.stringify({ parcel, depot, at, route: "R1", status: "arrive", due: 0, signer: "" }),
  );
export const close = (depot: string, through: string) =>
  call("POST", `${node(`${depot}-a`).url}/v1/close`, JSON.stringify({ through }));

export async function writeDraft(page: Page, text: string) {
  await page.getByLabel("Program", { exact: true }).press("ControlOrMeta+a");
  await page.keyboard.press("Delete");
  await page.keyboard.insertText(text);
}

export async function exported(page: Page) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Export CSV" }).click(),
  ]);
  return readFileSync(await download.path(), "utf8");
}

let browser: Browser;
beforeAll(async () => {
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM,
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
  });
});
afterAll(() => browser.close());

/** `troubles` gathers uncaught errors, dialogs, and whatever the page's policy had to block. */
export async function openPage(troubles: string[]): Promise<Page> {
  const colorScheme = process.env.DARK ? "dark" : "light";
  const context = await browser.newContext({
    viewport: { width: 1360, height: 800 },
    colorScheme,
    // The fleet was founded a moment ago, so the browser does not know its authority.
    ignoreHTTPSErrors: hasTls,
  });
  context.setDefaultTimeout(60_000);
  const page = await context.newPage();
  page.on("pageerror", (error) => troubles.push(String(error)));
  page.on("dialog", (dialog) => troubles.push(dialog.message()));
  page.on(
    "console",
    (line) => /Content Security Policy|Trusted/.test(line.text()) && troubles.push(line.text()),
  );
  return page;
}

/** With SHOTS naming a directory, the tests leave pictures there. */
export async function shoot(page: Page, name: string) {
  if (!process.env.SHOTS) return;
  await page.waitForTimeout(700);
  await page.screenshot({ path: `${process.env.SHOTS}/${name}.png` });
}

export async function call(method: string, url: string, body?: string, token = cluster.token) {
  const headers = { Authorization: `Bearer ${token}` };
  for (;;) {
    const reply = await fetch(url, { method, headers, body });
    if (reply.ok) return reply.text();
    if (reply.status !== 503) throw new Error(`${url}: ${await reply.text()}`);
    await new Promise((wake) => setTimeout(wake, 200));
  }
}

export const rows = (page: Page, table: string) =>
  page.getByRole("table", { name: table, exact: true }).locator(".rows [role=row]");
