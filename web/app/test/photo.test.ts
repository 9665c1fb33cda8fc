/** A photo from an offline tablet to the console. */
import { readFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";
import type { Locator } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { saveScreenshots } from "../../test-support/chromium.js";
import { startDemo } from "../../test-support/demo.js";
import { Rep } from "./rep.js";

const PHOTO_FILE = fileURLToPath(new URL("../public/icon.png", import.meta.url));

function expectDecoded(image: Locator): Promise<void> {
  return expect
    .poll(() => image.evaluate((element: HTMLImageElement) => element.naturalWidth))
    .toBeGreaterThan(0);
}

test("a photo is taken offline, outlasts a reload, and opens in the app and the console", async () => {
  const demo = await startDemo();
  onTestFinished(() => demo.stop());
  const signInUrl = /ana: (http\S+)/.exec(demo.output)?.[1] ?? "";
  const rep = await Rep.open(signInUrl);
  await rep.openAccount("Café Solstice");
  await rep.setOnline(false);

  await rep.page.getByLabel("Take photo").setInputFiles(PHOTO_FILE);
  await rep.waitForTopBar("1 photo to send");
  await rep.page.reload();
  await expectDecoded(rep.main.getByAltText("Photo of the visit"));
  await rep.saveScreenshot("photo");
  await rep.setOnline(true);
  await rep.waitForTopBar("All committed");

  const colleague = await Rep.open(signInUrl);
  await colleague.openAccount("Café Solstice");
  await colleague.pressButton("Show photo");
  await expectDecoded(colleague.main.getByAltText("Photo of the visit"));

  const { page } = colleague;
  const { urls, token } = demo.cluster;
  await page.goto(`${urls[0]}/#token=${token}`);
  await page.getByText("Healthy").waitFor();
  await page.getByRole("link", { name: "Transactions", exact: true }).click();
  await page.getByRole("button", { name: "Open", exact: true }).click();
  await expectDecoded(page.getByAltText("photo"));

  await page.goto(`${urls[0]}/#/tree/sales`);
  await page.getByText("Attach a file").click();
  await page.getByLabel("Name of the attachment").fill("logo");
  await page.getByLabel("File to attach").setInputFiles(PHOTO_FILE);
  await page.getByRole("button", { name: "Attach", exact: true }).click();
  const fields = page.getByRole("region", { name: "Fields" });
  await fields.getByRole("button", { name: "Open" }).click();
  const download = page.waitForEvent("download");
  await fields.getByRole("link", { name: "Save file" }).click();
  expect(await readFile(await (await download).path())).toEqual(await readFile(PHOTO_FILE));
  await saveScreenshots(page, "console-attachment");
});
