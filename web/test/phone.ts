// Headless Chromium at a phone's width, and what a worker does with it.
import { execSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { after, afterEach } from "node:test";
import { pathToFileURL } from "node:url";
import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";

export const WORKER_PAGE = resolve(
  "../watch/src/main/resources/org/tallyway/watch/web/worker.html",
);
export const OFFLINE_FILE = pathToFileURL(WORKER_PAGE).href;
export const COMPLETE = "Complete and verified";
export const PHONE_WIDTH = 360;

/** Set this to a folder to keep pictures of the pages. */
const SCREENSHOTS = process.env.SCREENSHOTS;

let browser: Promise<Browser> | undefined;
const crashes: Error[] = [];

afterEach(async () => {
  for (const context of (await browser)?.contexts() ?? []) await context.close();
  const [crash] = crashes.splice(0);
  if (crash) throw crash;
});

after(async () => (await browser)?.close());

export async function newPage(options: BrowserContextOptions = {}): Promise<Page> {
  browser ??= chromium.launch({
    executablePath:
      process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  });
  const page = await (await browser).newPage({
    viewport: { width: PHONE_WIDTH, height: 900 },
    locale: "en-GB",
    deviceScaleFactor: 1.5,
    ...options,
  });
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (crash) => crashes.push(crash));
  return page;
}

export async function open(address: string): Promise<Page> {
  const page = await newPage();
  await page.goto(address);
  return page;
}

export async function shows(page: Page, where: string, text: string | RegExp): Promise<void> {
  try {
    await page.locator(where).getByText(text).first().waitFor();
  } catch {
    throw new Error(
      `${where} does not show "${text}", but: ${await page.locator(where).allInnerTexts()}`,
    );
  }
}

/** The verdict's text, once there is one. */
export async function verdictOf(page: Page): Promise<string> {
  return page.locator("#verdict .card:not(.wait)").innerText();
}

export function texts(page: Page, where: string): Promise<string[]> {
  return page.locator(where).allTextContents();
}

export async function unfold(page: Page, summary: string): Promise<void> {
  const folded = page.locator("details:not([open]) > summary", { hasText: summary });
  if ((await folded.count()) > 0) await folded.click();
}

export async function pasteLink(page: Page, link: string): Promise<void> {
  await unfold(page, "Open a link");
  await page.fill("#link", link);
  await page.keyboard.press("Enter");
}

export async function paste(page: Page, text: string): Promise<void> {
  await page.locator("#check").waitFor();
  await unfold(page, "Check a receipt");
  await page.fill("#pasted", text);
  await page.getByRole("button", { name: "Check", exact: true }).click();
}

/** Each result as its tone and its title, once none is awaited. */
export async function results(page: Page): Promise<string[]> {
  await page.locator("#checked .wait, #checked .refreshing").first().waitFor({ state: "detached" });
  return page
    .locator("#checked .card")
    .evaluateAll((cards) =>
      cards.map((card) => `${card.classList[1]}: ${card.firstChild?.lastChild?.textContent}`),
    );
}

export async function check(page: Page, text: string): Promise<string[]> {
  await paste(page, text);
  return results(page);
}

/** Enters what the bank booked for the first pasted line, such as "12.50 EUR in". */
export async function enter(page: Page, booking: string): Promise<string[]> {
  const [amount = "", currency = "", direction] = booking.split(" ");
  const form = page.locator("#checked form").first();
  await form.getByLabel("Amount").fill(amount);
  await form.getByLabel("Currency").fill(currency);
  if (direction) await form.getByLabel(`Money ${direction}`).check();
  await form.getByRole("button", { name: "Compare" }).click();
  return results(page);
}

/** Returns the content of the file that the button saves. */
export async function save(page: Page, label: string): Promise<string> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: label }).first().click(),
  ]);
  return readFileSync(await download.path(), "utf8");
}

export async function openOffline(...files: string[]): Promise<Page> {
  const page = await newPage({ offline: true });
  await page.goto(OFFLINE_FILE);
  await page.setInputFiles("#files", files);
  return page;
}

export async function picture(page: Page, name: string, fullPage = false): Promise<void> {
  if (SCREENSHOTS) await page.screenshot({ path: join(SCREENSHOTS, `${name}.png`), fullPage });
}
