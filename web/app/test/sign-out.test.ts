/** A sign-out that a suspended tab or a reload interrupts. */
import { afterAll, beforeAll, expect, test } from "vitest";
import { startDemo, type Demo } from "../../test-support/demo.js";
import { Rep } from "./rep.js";

let demo: Demo;

beforeAll(async () => {
  demo = await startDemo();
});

afterAll(() => demo.stop());

function getSignInUrl(repName: string): string {
  return new RegExp(`${repName}: (http\\S+)`).exec(demo.output)?.[1] ?? "";
}

test("a start that resumes after a new sign-in keeps that rep's accounts", async () => {
  const rep = await Rep.open(getSignInUrl("ana"));
  await rep.openAccount("Café Solstice");
  const tab = await rep.context.newPage();
  await tab.goto(rep.page.url());
  await tab.getByRole("heading", { name: "Café Solstice" }).waitFor();
  // After its reload, the tab takes no lock until the event "resume", as if it were suspended.
  await tab.addInitScript(() => {
    const request = navigator.locks.request.bind(navigator.locks);
    const resumed = new Promise((resolve) => addEventListener("resume", resolve));
    navigator.locks.request = ((...parameters: Parameters<typeof request>) => {
      document.title = "suspended";
      return resumed.then(() => request(...parameters));
    }) as typeof request;
  });
  await rep.page.evaluate(() => {
    navigator.locks.request = () => new Promise<never>(() => undefined);
  });
  await rep.page.bringToFront();
  rep.page.once("dialog", (dialog) => void dialog.accept());
  await rep.pressButton("Sign out");
  await tab.waitForFunction(() => document.title === "suspended", undefined, { polling: 100 });
  await rep.page.reload();
  await rep.page.getByLabel("Sign-in link or token").fill(getSignInUrl("ana"));
  await rep.pressButton("Sign in");
  await rep.openAccount("Café Solstice");
  await rep.setOnline(false);

  await tab.evaluate(() => dispatchEvent(new Event("resume")));

  await tab
    .getByText(/No accounts yet|Café Solstice/)
    .first()
    .waitFor({ state: "attached" });
  expect(await tab.locator("body").textContent()).toContain("Café Solstice");
});
