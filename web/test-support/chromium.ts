import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { chromium, type BrowserContext, type Page } from "playwright-core";

/** Returns the Chromium that CHROMIUM names, or that is on the PATH. */
export function findChromium(): string {
  return (
    process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim()
  );
}

/**
 * Starts Chromium with a tablet's screen. The profile is on disk, because an incognito context keeps
 * IndexedDB in memory.
 */
export function launchChromium(
  profileDirectory: string,
  environment: Record<string, string> = {},
): Promise<BrowserContext> {
  return chromium.launchPersistentContext(profileDirectory, {
    executablePath: findChromium(),
    env: { ...process.env, ...environment },
    viewport: { width: 1180, height: 820 },
    locale: "en-US",
  });
}

/** Saves `page` at its current width and at 360 pixels, if SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshots(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  const viewport = page.viewportSize();
  if (directory && viewport) {
    await page.screenshot({ path: `${directory}/${name}.png` });
    await page.setViewportSize({ width: 360, height: 780 });
    await page.screenshot({ path: `${directory}/${name}-360.png` });
    await page.setViewportSize(viewport);
  }
}

/** Opens a blank page on a node's origin, with the exports of `module` in the global `name`. */
export async function openPageWithModule(
  context: BrowserContext,
  nodeUrl: string,
  module: URL,
  name: string,
): Promise<Page> {
  const entryPoints = [fileURLToPath(module)];
  const { outputFiles } = await build({
    entryPoints,
    bundle: true,
    write: false,
    globalName: name,
    define: { "import.meta.url": JSON.stringify(`${nodeUrl}/app/`) },
  });
  const page = await context.newPage();
  // SQLite fetches its WebAssembly module relative to the script, and the node serves the app's.
  await page.goto(`${nodeUrl}/health`);
  await page.addScriptTag({ content: outputFiles[0]?.text });
  return page;
}
