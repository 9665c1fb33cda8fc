import { spawn } from "node:child_process";
import { once } from "node:events";
import { rm, writeFile } from "node:fs/promises";
import { createServer, type AddressInfo } from "node:net";
import { expect, onTestFinished } from "vitest";
import { createTemporaryDirectory } from "./cluster.js";

/** The key under which WebDriver returns an element's ID. */
const ELEMENT_KEY = "element-6066-11e4-a52e-4f735466cecf";

/**
 * WebKitGTK's MiniBrowser on a virtual display, over the W3C WebDriver protocol. Playwright drives
 * only its own patched build of WebKit, which Debian does not have.
 */
export class WebKit {
  private constructor(private readonly sessionUrl: string) {}

  /** Starts the `WebKitWebDriver` on the PATH, until the current test ends. */
  static async launch(): Promise<WebKit> {
    const port = await findFreePort();
    const directory = await createTemporaryDirectory();
    const driver = spawn("xvfb-run", ["-a", "WebKitWebDriver", `--port=${port}`], {
      detached: true,
      env: { ...process.env, HOME: directory, TMPDIR: directory },
      stdio: "ignore",
    });
    await once(driver, "spawn");
    onTestFinished(async () => {
      // The negative ID names the process group: the display, the driver and the browser.
      process.kill(-Number(driver.pid));
      await rm(directory, { recursive: true, maxRetries: 5 });
    });
    const url = `http://127.0.0.1:${port}`;
    await expect.poll(() => sendCommand(`${url}/status`)).toMatchObject({ ready: true });
    const capabilities = { alwaysMatch: { timeouts: { implicit: 120_000 } } };
    const { sessionId } = await sendCommand<{ sessionId: string }>(`${url}/session`, {
      capabilities,
    });
    return new WebKit(`${url}/session/${sessionId}`);
  }

  async openUrl(url: string): Promise<void> {
    await sendCommand(`${this.sessionUrl}/url`, { url });
  }

  async reloadPage(): Promise<void> {
    await sendCommand(`${this.sessionUrl}/refresh`, {});
  }

  /** Runs the function body `script` in the page, and waits for a promise that it returns. */
  async runScript(script: string): Promise<void> {
    await sendCommand(`${this.sessionUrl}/execute/sync`, { script, args: [] });
  }

  /** Waits for an element that matches `xpath`, and returns its URL. */
  async waitForElement(xpath: string): Promise<string> {
    const element = await sendCommand<Record<string, string>>(`${this.sessionUrl}/element`, {
      using: "xpath",
      value: xpath,
    });
    return `${this.sessionUrl}/element/${element[ELEMENT_KEY]}`;
  }

  async clickElement(xpath: string): Promise<void> {
    await sendCommand(`${await this.waitForElement(`${xpath}[not(@disabled)]`)}/click`, {});
  }

  async pressKeys(xpath: string, text: string): Promise<void> {
    await sendCommand(`${await this.waitForElement(xpath)}/value`, { text });
  }

  /** Does nothing unless SCREENSHOT_DIRECTORY is set. */
  async saveScreenshot(name: string): Promise<void> {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) {
      const image = await sendCommand<string>(`${this.sessionUrl}/screenshot`);
      await writeFile(`${directory}/webkit-${name}.png`, image, "base64");
    }
  }
}

/** Sends a GET, or with `body` a POST. */
async function sendCommand<T>(url: string, body?: object): Promise<T> {
  const response = await fetch(url, body && { method: "POST", body: JSON.stringify(body) });
  const { value } = (await response.json()) as { value: T };
  if (!response.ok) {
    throw new Error(`${url} ${JSON.stringify(body)} failed: ${JSON.stringify(value)}`);
  }
  return value;
}

async function findFreePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}
