import { readFileSync } from "node:fs";
import { type Browser, chromium, type Page } from "playwright-core";
import { afterAll, beforeAll } from "vitest";

type Cluster = {
  token: string;
  analyst_token: string;
  proxy: string;
  nodes: { name: string; url: string; token?: string }[];
};

/** A running fleet: three depots, a manual clock and the fault proxy. ConsoleIT starts it. */
export const cluster: Cluster = JSON.parse(readFileSync(process.env.CLUSTER!, "utf8"));
export const node = (name: string) => cluster.nodes.find((one) => one.name === name)!;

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
  const page = await browser.newPage({ viewport: { width: 1360, height: 800 }, colorScheme });
  page.setDefaultTimeout(60_000);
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

export async function call(method: string, url: string, body: string) {
  const headers = { Authorization: `Bearer ${cluster.token}` };
  for (;;) {
    const reply = await fetch(url, { method, headers, body });
    if (reply.ok) return;
    if (reply.status !== 503) throw new Error(`${url}: ${await reply.text()}`);
    await new Promise((wake) => setTimeout(wake, 200));
  }
}

export const rows = (page: Page, table: string) =>
  page.getByRole("table", { name: table, exact: true }).locator(".rows [role=row]");
