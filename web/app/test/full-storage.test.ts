/** Photos and a sign-out on a tablet whose storage is full or fails. */
import { afterAll, beforeAll, expect, test } from "vitest";
import { startDemo, type Demo } from "../../test-support/demo.js";
import { Rep } from "./rep.js";

let demo: Demo;

beforeAll(async () => {
  demo = await startDemo();
});

afterAll(() => demo.stop());

async function openOfflineRep(quotaSize?: number): Promise<Rep> {
  const url = /ana: (http\S+)/.exec(demo.output)?.[1] ?? "";
  const rep = await Rep.open(url, quotaSize);
  await rep.openAccount("Café Solstice");
  await rep.setOnline(false);
  return rep;
}

/** Makes each save wait for the event "resume". */
function suspendSaves(rep: Rep): Promise<void> {
  return rep.page.evaluate(async () => {
    await new Promise<void>((resolve) => {
      void navigator.locks.request("nomadtree/ana/state", () => {
        resolve();
        return new Promise((resume) => addEventListener("resume", resume));
      });
    });
  });
}

function resumeSaves(rep: Rep): Promise<unknown> {
  return rep.page.evaluate(() => dispatchEvent(new Event("resume")));
}

test("a sign-out erases the accounts although photos fill the storage, and keeps those", async () => {
  const rep = await openOfflineRep(18_000_000);
  await rep.takePhoto(9_000_000);
  await rep.waitForTopBar("1 photo to send");

  await rep.signOut();

  expect(await rep.page.getByRole("alert").count()).toBe(0);
  await rep.page
    .getByLabel("Sign-in link or token")
    .fill(/ana: (http\S+)/.exec(demo.output)?.[1] ?? "");
  await rep.pressButton("Sign in");
  await rep.waitForTopBar("1 photo to send");
  expect(await rep.page.getByRole("navigation").innerText()).not.toMatch(/Solstice|This month/);
  await rep.setOnline(true);
  await rep.waitForTopBar("All committed");
});

test("a sign-out that cannot erase the accounts hides them, and says so", async () => {
  const rep = await openOfflineRep();
  await rep.page.evaluate(() => {
    indexedDB.deleteDatabase = () => {
      throw new Error("the disk has failed");
    };
  });

  await rep.signOut();

  expect(await rep.page.getByRole("alert").innerText()).toMatch(/may still be.*disk has failed/);
  expect(await rep.page.locator("body").innerText()).not.toContain("Café Solstice");
});

test("a photo that does not fit is reported after the rep has left its page", async () => {
  const rep = await openOfflineRep(12_000_000);
  await suspendSaves(rep);
  await rep.takePhoto(8_000_000);
  await rep.openOutbox();

  await resumeSaves(rep);

  await rep.page.getByText(/A photo for Café Solstice was not saved.*quota/).waitFor();
  await rep.pressButton("OK");
  await rep.waitForTopBar("All committed");
});

test("a photo that is taken during the save of another is saved too", async () => {
  const rep = await openOfflineRep();
  await suspendSaves(rep);
  await rep.takePhoto(1000);
  await rep.takePhoto(2000);

  await resumeSaves(rep);

  await rep.waitForTopBar("2 photos to send");
});

test("a photo whose save a reload has interrupted is reported", async () => {
  const rep = await openOfflineRep();
  await suspendSaves(rep);
  await rep.takePhoto(1000);
  await rep.waitForTopBar("Saving a photo");

  await rep.page.reload();

  await rep.page.getByText("A photo for Café Solstice may not be saved").waitFor();
});

test("a rep makes room for a photo by removing those that the office has", async () => {
  const rep = await openOfflineRep(18_000_000);
  await rep.takePhoto(9_000_000);
  await rep.waitForTopBar("1 photo to send");
  await rep.setOnline(true);
  await rep.waitForTopBar("All committed");
  await rep.setOnline(false);
  await rep.takePhoto(1000);
  await rep.waitForTopBar("1 photo to send");

  await rep.takePhoto(9_000_000);
  const retryButton = rep.page.getByRole("button", { name: "Remove sent photos and save" });
  const success = rep.page.getByText("2 photos to send");
  // Chromium releases the space of deleted content in the background.
  do {
    await retryButton.click();
    await retryButton.or(success).waitFor();
  } while (await retryButton.isVisible());

  await success.waitFor();
  expect(await rep.page.getByRole("alert").count()).toBe(0);
  await rep.setOnline(true);
  await rep.waitForTopBar("All committed");
});

test("a text file with the name of an image is not saved as a photo", async () => {
  const rep = await openOfflineRep();
  const file = { name: "notes.jpg", mimeType: "image/jpeg", buffer: Buffer.from("Buy milk") };

  await rep.page.getByLabel("Take photo").setInputFiles(file);

  await rep.page.getByText("was not saved: notes.jpg is not an image").waitFor();
});
