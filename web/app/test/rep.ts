import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import type { BrowserContext, Locator, Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";
import { launchChromium, saveScreenshots } from "../../test-support/chromium.js";
import { createTemporaryDirectory } from "../../test-support/cluster.js";

const ICON = readFileSync(new URL("../public/icon.png", import.meta.url));

/** A rep with a browser of their own, who uses only what the screen shows. */
export class Rep {
  private constructor(
    readonly context: BrowserContext,
    readonly page: Page,
  ) {}

  /** Opens `url`. The test fails on an uncaught error or a violation of the page's policy. */
  static async open(url: string, quotaSize?: number): Promise<Rep> {
    const profileDirectory = await createTemporaryDirectory();
    const context = await launchChromium(profileDirectory);
    context.setDefaultTimeout(120_000);
    const page = await context.newPage();
    const errors: string[] = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => {
      if (message.text().includes("Content Security Policy")) {
        errors.push(message.text());
      }
    });
    onTestFinished(async () => {
      await context.close();
      await rm(profileDirectory, { recursive: true });
      expect(errors).toEqual([]);
    });
    if (quotaSize !== undefined) {
      // Chromium caches the free space of an origin, so this precedes the first write.
      const devTools = await context.newCDPSession(page);
      await devTools.send("Storage.overrideQuotaForOrigin", {
        origin: new URL(url).origin,
        quotaSize,
      });
    }
    await page.goto(url);
    await page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
    return new Rep(context, page);
  }

  get main(): Locator {
    return this.page.getByRole("main");
  }

  getQuantityField(product: string): Locator {
    return this.page.getByLabel(`Quantity of ${product}`);
  }

  /** Returns the cards of the outbox that contain `text`. */
  findCard(text: string): Locator {
    return this.main.locator("section", { hasText: text });
  }

  async signOut(): Promise<void> {
    this.page.once("dialog", (dialog) => void dialog.accept());
    await this.pressButton("Sign out");
    await this.page.getByLabel("Sign-in link or token").waitFor();
  }

  async setOnline(isOnline: boolean): Promise<void> {
    await this.context.setOffline(!isOnline);
    await this.waitForTopBar(isOnline ? "Online" : "Offline");
  }

  waitForTopBar(text: string): Promise<void> {
    return this.page.getByRole("banner").getByText(text, { exact: true }).waitFor();
  }

  async openAccount(title: string): Promise<void> {
    await this.page.getByRole("navigation").getByRole("link", { name: title }).click();
    await this.main.getByRole("heading", { name: title, exact: true }).waitFor();
  }

  async openOutbox(): Promise<void> {
    // A verdict replaces the link's badges, and a click is lost if that happens while it is down.
    await this.page.getByRole("banner").getByRole("link").press("Enter");
    await this.main.getByRole("heading", { name: "Outbox" }).waitFor();
  }

  pressButton(name: string): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  /**
   * Taps near the right end of `control`, with event times 280 ms apart. The later taps are
   * delivered once `result` of the first is visible.
   */
  async tapRepeatedly(control: Locator, result: Locator, tapCount = 2): Promise<void> {
    await control.evaluate((element) => element.scrollIntoView({ block: "center" }));
    const { x, y, width, height } = await control.evaluate(
      (element) => element.getBoundingClientRect().toJSON() as DOMRect,
    );
    const devTools = await this.context.newCDPSession(this.page);
    const intervalSeconds = 0.28;
    // All event times must be in the past, and one from before the page's load crashes Chromium.
    const startSeconds = Date.now() / 1000;
    await this.page.waitForTimeout(1000 * intervalSeconds * (tapCount - 1));
    const sendTap = async (timestamp: number) => {
      for (const type of ["mousePressed", "mouseReleased"] as const) {
        const position = { x: x + width - 30, y: y + height / 2 };
        await devTools.send("Input.dispatchMouseEvent", {
          type,
          ...position,
          timestamp,
          button: "left",
          clickCount: 1,
        });
      }
    };
    await sendTap(startSeconds);
    await result.waitFor();
    for (let index = 1; index < tapCount; index++) {
      await sendTap(startSeconds + intervalSeconds * index);
    }
  }

  /** Opens the order form of the open account, and types `quantities`. */
  async enterOrder(quantities: Record<string, number>): Promise<void> {
    await this.main.getByRole("link", { name: "New order" }).click();
    for (const [product, quantity] of Object.entries(quantities)) {
      await this.getQuantityField(product).pressSequentially(String(quantity));
    }
  }

  /** Orders for the open account with a double tap, and returns the order's number. */
  async placeOrder(quantities: Record<string, number>): Promise<string> {
    await this.enterOrder(quantities);
    await this.saveScreenshot("order");
    await this.page.getByRole("button", { name: "Place order" }).dblclick();
    const text = await this.main
      .getByRole("region", { name: "Orders" })
      .locator("small")
      .first()
      .innerText();
    return text.split(" ")[0] ?? "";
  }

  async editPhone(phone: string): Promise<void> {
    await this.pressButton("Edit phone");
    await this.page.getByLabel("Phone").selectText();
    await this.page.keyboard.type(phone);
    await this.pressButton("Save");
    await this.page.getByRole("button", { name: "Edit phone" }).waitFor();
  }

  async addNote(text: string): Promise<void> {
    await this.page.getByLabel("New note").pressSequentially(text);
    await this.pressButton("Save note");
    await this.main.getByRole("article").getByText(text).waitFor();
  }

  /** Takes an image with `paddingByteCount` random bytes after its end. */
  takePhoto(paddingByteCount = 0): Promise<void> {
    const buffer = Buffer.concat([ICON, randomBytes(paddingByteCount)]);
    const file = { name: "photo.png", mimeType: "image/png", buffer };
    return this.page.getByLabel("Take photo").setInputFiles(file);
  }

  /** Changes one byte in the middle of the stored transaction of `repName` with that `sequence`. */
  corruptEntry(repName: string, sequence: number): Promise<void> {
    return this.page.evaluate(
      (target) =>
        new Promise<void>((resolve) => {
          const opening = indexedDB.open(`nomadtree-records/nomadtree/${target.repName}`);
          opening.onsuccess = () => {
            const transaction = opening.result.transaction("records", "readwrite");
            const reading = transaction.objectStore("records").openCursor(target.key);
            reading.onsuccess = () => {
              const bytes = reading.result?.value as Uint8Array;
              const offset = bytes.length >> 1;
              reading.result?.update(bytes.map((byte, index) => (index === offset ? ~byte : byte)));
            };
            transaction.oncomplete = () => resolve();
          };
        }),
      { repName, key: `entry/${sequence.toString(16).padStart(16, "0")}` },
    );
  }

  saveScreenshot(name: string): Promise<void> {
    return saveScreenshots(this.page, `app-${name}`);
  }
}
