/** The console in Chromium. SCREENSHOT_DIRECTORY, if set, receives a picture of each page. */
import { randomBytes } from "node:crypto";
import { readFile, rm } from "node:fs/promises";
import { Device, MemoryStorage, ROOT_ID } from "@nomadtree/sdk";
import type { BrowserContext, Locator, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, inject, onTestFinished, test } from "vitest";
import { launchChromium, saveScreenshots } from "../../test-support/chromium.js";
import {
  createTemporaryDirectory,
  deleteCluster,
  issueToken,
  runCommand,
  startCluster,
} from "../../test-support/cluster.js";
import { NodeProxy } from "../../test-support/node-proxy.js";
import { formatLocalTime, formatTime } from "../src/format.js";
import type { ResolutionReply, TransactionPage } from "../src/replies.js";

const MARKUP = `<img src=x onerror="document.title='injected'">`;
const REP_NAME = "console-<b>rep";
const EXACT_BALANCE = "12345678901234567890.05";

const cluster = inject("cluster");
const pageErrors: string[] = [];
let profileDirectory: string;
let browser: BrowserContext;
let page: Page;
let repToken: string;

/** Commits `operations`, which is JSON text so that numbers stay exact. */
async function commitInOffice(operations: string, { urls, token } = cluster): Promise<void> {
  const response = await fetch(`${urls[0]}/v1/transact`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: `{"idempotencyKey":"${crypto.randomUUID()}","operations":[${operations}]}`,
  });
  expect(await response.json()).toMatchObject({ status: "committed" });
}

/** Runs a command that prints JSON lines. */
async function runListing(...commandArguments: string[]): Promise<Record<string, unknown>[]> {
  const output = await runCommand(...commandArguments, "--cluster", cluster.directory);
  return output.split("\n").map((line) => JSON.parse(line) as Record<string, unknown>);
}

async function expectText(locator: Locator, text: string): Promise<void> {
  await expect.poll(async () => (await locator.allTextContents()).join()).toContain(text);
}

async function openPage(name: string): Promise<void> {
  await page.getByRole("link", { name, exact: true }).click();
}

async function submitSearch(label: string, text: string): Promise<void> {
  await page.getByRole("textbox", { name: label }).first().selectText();
  await page.keyboard.type(text);
  await page.keyboard.press("Enter");
}

async function submitTime(unixMillis: number): Promise<void> {
  await page.getByLabel("Date and time").fill(formatLocalTime(unixMillis).replace(/:00$/, ""));
  await page.getByRole("button", { name: "Go" }).click();
}

function saveScreenshot(name: string): Promise<void> {
  return saveScreenshots(page, `console-${name}`);
}

async function openDevice(subject: string): Promise<Device> {
  const token = await issueToken(cluster, subject, "--write", "/console");
  const device = await Device.open(new MemoryStorage(), { urls: cluster.urls, token });
  onTestFinished(() => device.close());
  await device.subscribe(["/console"]);
  return device;
}

/** Searches the Devices page for `subject`, and returns its row. */
async function findDeviceRow(subject: string): Promise<Locator> {
  await openPage("Devices");
  await page.getByRole("heading", { name: "Devices" }).waitFor();
  await submitSearch("Exact device name", subject);
  return page.getByRole("row").filter({ has: page.getByText(subject, { exact: true }) });
}

/** Makes the office and an offline rep disagree in three transactions. */
async function createRefusals(): Promise<void> {
  await commitInOffice(`{"op":"insert","parent":"/","name":"console"},
    {"op":"insert","parent":"/console","name":"closed"},
    {"op":"insert","parent":"/console/closed","name":"orders"},
    {"op":"insert","parent":"/console","name":"acme",
      "fields":{"phone":"555-0100","city":"Bend","balance":${EXACT_BALANCE}}}`);
  const rep = await Device.open(new MemoryStorage(), { urls: cluster.urls, token: repToken });
  await rep.subscribe(["/console"]);
  await rep.sync({ timeoutMillis: Infinity });
  await rep.transact((tx) => tx.set(tx.resolve("/console/acme"), "phone", MARKUP));
  await rep.transact((tx) => tx.set(tx.resolve("/console/acme"), "city", "Eugene"));
  await rep.transact((tx) => {
    tx.insert(tx.resolve("/console/closed/orders"), "order");
    tx.insert(tx.resolve("/console/acme"), "note");
  });
  await commitInOffice(`{"op":"set","node":"/console/acme","field":"phone","value":"555-0170"},
    {"op":"set","node":"/console/acme","field":"city","value":"Salem"},
    {"op":"delete","node":"/console/closed"}`);
  const { verdicts } = await rep.sync({ timeoutMillis: Infinity });
  expect(verdicts.map(({ status }) => status)).toEqual(["refused", "refused", "refused"]);
  await rep.close();
}

beforeAll(async () => {
  repToken = await issueToken(cluster, REP_NAME, "--write", "/console");
  await createRefusals();
  profileDirectory = await createTemporaryDirectory();
  browser = await launchChromium(profileDirectory);
  page = await browser.newPage();
  page.setDefaultTimeout(120_000);
  page.on("dialog", (dialog) => void dialog.accept());
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => {
    if (message.text().includes("Content Security Policy")) {
      pageErrors.push(message.text());
    }
  });
});

afterEach(async () => {
  expect(pageErrors).toEqual([]);
  expect(await page.locator("main img").count()).toBe(0);
});

afterAll(async () => {
  await browser.close();
  await rm(profileDirectory, { recursive: true });
});

test("rejects a rep's token, and removes the token from the address", async () => {
  await page.goto(cluster.urls.at(-1) ?? "");
  await page.getByLabel("Administrator or support token").fill(repToken);
  await page.getByRole("button", { name: "Sign in" }).click();
  await expectText(page.getByRole("alert"), "needs the administrator role");
  await saveScreenshot("sign-in");

  await page.goto(`${page.url()}#token=${cluster.token}`);
  await page.getByText("Healthy").waitFor();
  expect(page.url()).not.toContain("token");
});

test("shows the nodes, the leaders and the traffic that other nodes served", async () => {
  await expect.poll(() => page.getByText("up", { exact: true }).count()).toBe(3);
  await expect.poll(() => page.getByRole("cell", { name: /^Node \d$/ }).count()).toBe(4);
  await expectText(page.locator(".archive"), " s behind");
  await expect.poll(() => page.locator("figure canvas").count()).toBe(6);
  await expect
    .poll(async () => {
      const samples = await runListing("cluster", "traffic", "--seconds", "900");
      return samples.reduce((sum, sample) => sum + Number(sample.failedTransactions), 0);
    })
    .toBeGreaterThan(2.99);
  await saveScreenshot("cluster");
});

test("shows each refusal beside its conflict, and retries and dismisses", async () => {
  await openPage("Inbox");
  await submitSearch("Exact device name", REP_NAME);
  const cards = page.getByRole("article").filter({ hasText: REP_NAME });
  const phoneCard = cards.filter({ hasText: "phone" });
  await expectText(phoneCard.getByLabel("Failed operation"), `set /console/acmephone = ${MARKUP}`);
  await expectText(phoneCard.getByLabel("Conflicting operation"), "phone = 555-0170");
  const orderCard = cards.filter({ hasText: "deleted or merged" });
  await orderCard.getByText("All 2 operations").click();
  await orderCard.getByLabel("Skip 1").check();
  await orderCard.getByLabel("Instead of the deleted node").fill("/console/acme");
  await saveScreenshot("inbox");

  await orderCard.getByRole("button", { name: "Retry" }).click();
  await expectText(page.getByRole("status"), "The retry committed.");
  await cards.filter({ hasText: "city" }).getByRole("button", { name: "Dismiss" }).click();
  await expectText(page.getByRole("status"), "The transaction is dismissed.");
  await phoneCard.getByRole("button", { name: "Retry" }).click();
  await page.getByText("No unresolved transaction was found.").waitFor();

  expect(await runListing("tree", "/console/acme")).toMatchObject([
    { name: "acme", fields: { phone: MARKUP, city: "Salem" } },
    { name: "order" },
  ]);
});

test("redirects the destination of a move that ended with its ancestor", async () => {
  await commitInOffice(`{"op":"insert","parent":"/","name":"moves"},
    {"op":"insert","parent":"/moves","name":"order"},
    {"op":"insert","parent":"/moves","name":"bolt"},
    {"op":"insert","parent":"/moves","name":"west"},
    {"op":"insert","parent":"/moves/west","name":"acme"}`);
  const token = await issueToken(cluster, "move-rep", "--write", "/moves");
  const rep = await Device.open(new MemoryStorage(), { urls: cluster.urls, token });
  onTestFinished(() => rep.close());
  await rep.subscribe(["/moves"]);
  await rep.sync({ timeoutMillis: Infinity });
  await rep.transact((tx) => tx.move(tx.resolve("/moves/order"), tx.resolve("/moves/west/acme")));
  await commitInOffice(`{"op":"delete","node":"/moves/west"}`);
  await rep.sync({ timeoutMillis: Infinity });
  await openPage("Inbox");
  await submitSearch("Exact device name", "move-rep");
  const card = page.getByRole("article").filter({ hasText: "move-rep" });

  await card.getByLabel("Instead of the deleted node").fill("/moves/bolt");
  await card.getByRole("button", { name: "Retry" }).click();

  await expectText(page.getByRole("status"), "The retry committed.");
  expect(await runListing("tree", "/moves/bolt")).toMatchObject([
    { name: "bolt" },
    { name: "order" },
  ]);
});

test.for(["separate", "joint"])(
  "redirects an ended reference target, and not the merged parent, after %s commits",
  async (variant) => {
    const top = `/${variant}-endings` as const;
    const names = ["duplicate", "acme", "terms", "net60"];
    await commitInOffice(`{"op":"insert","parent":"/","name":"${top.slice(1)}"},
      ${names.map((name) => `{"op":"insert","parent":"${top}","name":"${name}"}`).join()},
      {"op":"insert","parent":"${top}/terms","name":"net30"}`);
    const subject = `${variant}-rep`;
    const token = await issueToken(cluster, subject, "--write", top);
    const rep = await Device.open(new MemoryStorage(), { urls: cluster.urls, token });
    onTestFinished(() => rep.close());
    await rep.subscribe([top]);
    await rep.sync({ timeoutMillis: Infinity });
    await rep.transact((tx) => {
      const terms = { ref: tx.resolve(`${top}/terms/net30`), pinned: false };
      tx.insert(tx.resolve(`${top}/duplicate`), "order", { terms });
    });
    const endings = [
      `{"op":"delete","node":"${top}/terms"}`,
      `{"op":"merge","node":"${top}/duplicate","into":"${top}/acme","withChildren":true}`,
    ];
    for (const operations of variant === "joint" ? [endings.join()] : endings) {
      await commitInOffice(operations);
    }
    await rep.sync({ timeoutMillis: Infinity });
    await openPage("Inbox");
    await submitSearch("Exact device name", subject);
    const card = page.getByRole("article").filter({ hasText: subject });

    await card.getByLabel("Instead of the deleted node").fill(`${top}/net60`);
    await card.getByRole("button", { name: "Retry" }).click();

    await expectText(page.getByRole("status"), "The retry committed.");
    expect(await runListing("tree", `${top}/acme`)).toMatchObject([
      { name: "acme" },
      { name: "order" },
    ]);
  },
);

test("shows what a retry would overwrite, and keeps one card for all attempts", async () => {
  const setPhone = (phone: string) =>
    commitInOffice(`{"op":"set","node":"/consent","field":"phone","value":"${phone}"}`);
  await commitInOffice(`{"op":"insert","parent":"/","name":"consent"}`);
  const token = await issueToken(cluster, "consent-rep", "--write", "/consent");
  const rep = await Device.open(new MemoryStorage(), { urls: cluster.urls, token });
  onTestFinished(() => rep.close());
  await rep.subscribe(["/consent"]);
  await rep.sync({ timeoutMillis: Infinity });
  await rep.transact((tx) => tx.set(tx.resolve("/consent"), "phone", "from-rep"));
  await setPhone("first");
  await rep.sync({ timeoutMillis: Infinity });
  await openPage("Inbox");
  await submitSearch("Exact device name", "consent-rep");
  const card = page.getByRole("article").filter({ hasText: "consent-rep" });
  const retryButton = card.getByRole("button", { name: "Retry" });
  await expectText(card.getByLabel("Conflicting operation"), "phone = first");
  await expectText(card, "A retry overwrites first");

  await setPhone("second");
  await retryButton.click();
  await expectText(card.getByLabel("Conflicts of the retry"), "It overwrites second");
  expect(await card.textContent()).not.toContain("A retry overwrites first");
  expect(await retryButton.isDisabled()).toBe(true);

  await setPhone("third");
  await card.getByLabel("Allow 0").check();
  await retryButton.click();
  await expectText(card.getByLabel("Conflicting operation"), "phone = third");
  expect(await card.count()).toBe(1);
  expect(await runListing("tree", "/consent")).toMatchObject([{ fields: { phone: "third" } }]);

  await retryButton.click();
  await page.getByText("No unresolved transaction was found.").waitFor();
  expect(await runListing("tree", "/consent")).toMatchObject([{ fields: { phone: "from-rep" } }]);
});

test("browses the tree now and at earlier times", async () => {
  await openPage("Tree");
  await submitSearch("Path or node ID", "/console");
  const [nodes, fields] = [page.getByLabel("Nodes"), page.getByLabel("Fields")];
  await nodes.getByRole("button", { name: "acme", exact: true }).click();
  await expectText(fields, MARKUP);
  await expectText(fields, EXACT_BALANCE);
  await expectText(page.getByLabel("History"), "city: Bend → Salem");
  expect(await nodes.textContent()).not.toContain("closed");

  await page.getByTitle("Show the tree at this commit").last().click();
  await expectText(fields, "555-0100");
  await expectText(nodes, "closed");
  await saveScreenshot("tree");
  await page.getByRole("slider").press("Home");
  await expectText(nodes, "/console does not exist at this time.");
  await page.getByRole("slider").press("End");
  await expectText(fields, MARKUP);
});

test("keeps the node, the time and the filter in the address, through Back and a reload", async () => {
  const [fields, history] = [page.getByLabel("Fields"), page.getByLabel("History")];
  const setCity = (city: string) =>
    commitInOffice(`{"op":"set","node":"/address/50% ü?","field":"city","value":"${city}"}`);
  await commitInOffice(`{"op":"insert","parent":"/","name":"address"},
    {"op":"insert","parent":"/address","name":"50% ü?","fields":{"city":"Bend"}}`);
  const typedMillis = Date.now();
  await page.waitForTimeout(1100);
  await setCity("Salem");
  await commitInOffice(`{"op":"set","node":"/address/50% ü?","field":"phone","value":"555"}`);

  await page.goto(`${cluster.urls.at(-1)}/#/tree/address`);
  await page.reload();
  await page.getByLabel("Nodes").getByRole("button", { name: "50% ü?", exact: true }).click();
  await expectText(fields, "Salem");
  await submitTime(typedMillis);
  await expectText(fields, "Bend");
  await submitSearch("Field", "phone");
  await page.reload();
  await expectText(fields, "Bend");
  await expectText(history, "phone: absent → 555");
  expect(await history.textContent()).not.toContain("Salem");
  await saveScreenshot("filtered-history");

  await submitSearch("Author", "nobody");
  await expectText(history, "No matching version");
  await page.goBack();
  await page.goBack();
  await expectText(history, "city: Bend → Salem");
  await page.goBack();
  await expectText(fields, "Salem");

  await submitSearch("Path or node ID", "address/50% ü?/");
  await expectText(page.getByLabel("Nodes"), "/address/50% ü?");
  await expectText(fields, "Salem");
  await page.goto(`${cluster.urls.at(-1)}/#/tree/address?at=yesterday`);
  await expectText(page.getByRole("alert"), 'the time "yesterday"');
});

test("opens a deleted node by its path, and its last version", async () => {
  await commitInOffice(`{"op":"insert","parent":"/","name":"ended"},
    {"op":"insert","parent":"/ended","name":"bolt","fields":{"city":"Bend"}},
    {"op":"insert","parent":"/ended/bolt","name":"contact"}`);
  await commitInOffice(`{"op":"delete","node":"/ended"}`);
  await page.goto(`${cluster.urls.at(-1)}/#/tree/ended/bolt`);
  await expectText(page.getByLabel("Fields"), "deleted by admin");
  await expectText(page.getByLabel("Fields"), "Bend");
  await saveScreenshot("deleted");
  await page.getByRole("link", { name: "Open its last version" }).click();
  await expectText(page.getByLabel("Nodes"), "contact");
});

test("lets the support role find an order of any verdict, and change nothing", async () => {
  await commitInOffice(`{"op":"insert","parent":"/console","name":"lookup"}`);
  const rep = await openDevice("lookup-rep");
  await rep.sync({ timeoutMillis: Infinity });
  const saveOrder = (key: string, phone?: string) =>
    rep.transact((tx) => {
      const account = tx.resolve("/console/lookup");
      tx.setMetadata("order", key);
      tx.insert(tx.insert(account, key, { status: "new" }), "line-1", { quantity: 12 });
      if (phone !== undefined) {
        tx.set(account, "phone", phone);
      }
    });
  for (let index = 0; index < 11; index++) {
    await saveOrder(`PO-${index}`);
  }
  const refused = await saveOrder("PO-refused", "rep");
  await commitInOffice(`{"op":"set","node":"/console/lookup","field":"phone","value":"office"}`);
  await rep.sync({ timeoutMillis: Infinity });
  await commitInOffice(`{"op":"set","node":"/console/lookup/PO-0","field":"status","value":"shipped"},
    {"op":"move","node":"/console/lookup/PO-0","parent":"/console"},
    {"op":"delete","node":"/console/lookup/PO-10"}`);
  const token = await issueToken(cluster, "lookup-support", "--support");
  await page.goto(`${cluster.urls.at(-1)}/?support#token=${token}`);
  await openPage("Transactions");
  const cards = page.getByRole("article");

  await submitSearch("Exact device name", "lookup-rep");
  await expectText(page.getByRole("main"), "The last recorded sync of lookup-rep");
  await expectText(cards.first(), "It waits in the inbox.");
  await expectText(cards.first(), "Its new node is not in the tree.");
  await expectText(cards.nth(1), "deleted by admin");
  await expectText(cards.nth(2), "Now at /console/lookup/PO-9");
  await saveScreenshot("transactions");
  await page.getByRole("button", { name: "Next" }).click();
  await expect.poll(() => cards.count()).toBe(2);

  await submitSearch("Business key", " PO-0 ");
  await page.reload();
  await expect.poll(() => cards.count()).toBe(1);
  await expectText(cards, "Now at /console/PO-0");
  await expectText(cards, "statusshipped");
  await expectText(cards, "line-1quantity 12");
  await submitSearch("Business key", "PO-unsent");
  await page.getByText("the business key “PO-unsent”. Check the spelling").waitFor();

  await page.goto(page.url().replace(/#.*/, `#/transactions?id=${refused.id}`));
  await cards.getByRole("link", { name: "inbox" }).click();
  await expectText(page.locator(".refusal"), "PO-refused");
  expect(await cards.getByRole("button").count()).toBe(0);
  await runCommand("transactions", "retry", refused.id, "--cluster", cluster.directory);
  await page.goBack();
  await expectText(cards, "Retried and committed by admin");
  await expectText(cards, "Now at /console/lookup/PO-refused");
  await saveScreenshot("retried");
  const row = await findDeviceRow("lookup-rep");
  await expectText(row, "active");
  expect(await row.getByRole("button").count()).toBe(0);
  await page.goto(`${cluster.urls.at(-1)}/#token=${cluster.token}`);
});

test("revokes, reinstates and retires a device, which stays listed", async () => {
  const row = await findDeviceRow(REP_NAME);
  await row.getByRole("button", { name: "Revoke" }).click();
  await expectText(row, "revoked");
  await saveScreenshot("devices");
  expect(await runListing("devices", "list", REP_NAME)).toMatchObject([{ revoked: true }]);

  const reinstatement = page.waitForRequest("**/v1/devices/update");
  await row.getByRole("button", { name: "Reinstate" }).click();
  await expectText(row, "active");
  await row.getByRole("button", { name: "Retire" }).click();
  await expectText(page.getByRole("status"), `Retired ${REP_NAME}.`);
  await expectText(row, "no pin, can write");
  await saveScreenshot("retired");
  await row.getByRole("button", { name: "Revoke" }).click();
  await expectText(row, "revoked");

  const lateCopy = await page.request.fetch(await reinstatement);
  expect(await lateCopy.json()).toMatchObject({ code: "SEQUENCE_EXPIRED" });
  expect(await runListing("devices", "list", REP_NAME)).toMatchObject([{ revoked: true }]);
});

test("repeats a revocation whose sequence has expired", async () => {
  const subject = "console-sequence";
  await findDeviceRow(subject);
  await page.route(
    "**/v1/devices/update",
    async (route) => {
      await runCommand("devices", "reinstate", subject, "--cluster", cluster.directory);
      await route.continue();
    },
    { times: 1 },
  );
  const firstReply = page.waitForResponse("**/v1/devices/update");

  await page.getByRole("button", { name: `Revoke ${subject}` }).click();

  expect(await (await firstReply).json()).toMatchObject({ code: "SEQUENCE_EXPIRED" });
  expect(await page.getByRole("status").innerText()).toContain(`Revoked ${subject}.`);
  expect(await runListing("devices", "list", subject)).toMatchObject([{ revoked: true }]);
});

test("lists the otherwise writes and the pinning that a retry applies", async () => {
  const token = await issueToken(cluster, "console-arguments", "--read", "/console");
  const otherwise = [{ op: "set", node: "$order", field: "total", value: 777 }];
  const operations = [
    { op: "insert", parent: "/console", name: "prohibited", as: "order" },
    { op: "add", node: "/console", field: "available", delta: -1, min: 0, otherwise },
    { op: "repoint", node: "$order", field: "price", target: "/console", pinned: true },
  ];
  const response = await fetch(`${cluster.urls[0]}/v1/transact`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify({ idempotencyKey: "arguments", operations }),
  });
  expect(await response.json()).toMatchObject({ status: "invalid" });

  await openPage("Inbox");
  await page.getByRole("heading", { name: "Inbox" }).waitFor();
  await submitSearch("Exact device name", "console-arguments");
  const card = page.locator(".refusal", { hasText: "console-arguments" });
  const text = await card.locator("details").first().innerText();

  expect.soft(text).toMatch(/available ≥ 0\s+otherwise\s+set \S+\s+total = 777/);
  expect.soft(text).toMatch(/price = → \S+ \(pinned\)/);
  await card.getByRole("button", { name: "Dismiss" }).click();
  await card.waitFor({ state: "detached" });
});

test("revokes a device that has never downloaded", async () => {
  const device = await openDevice("console-unlisted");
  const row = await findDeviceRow("console-unlisted");
  await page.getByText("No device was found.").waitFor();
  await saveScreenshot("unlisted");
  await page.getByRole("button", { name: "Revoke console-unlisted" }).click();
  await expectText(page.getByRole("status"), "No device with exactly this name");
  await expectText(row, "revoked");
  await expect(device.sync()).rejects.toMatchObject({ code: "DEVICE_REVOKED" });
});

test("shows the time of the last sync, and not that of an earlier commit", async () => {
  const device = await openDevice("console-idle");
  const checkSyncTime = async () => {
    const startMillis = Date.now();
    await device.sync({ timeoutMillis: Infinity });
    const [listed] = await runListing("devices", "list", "console-idle");
    const syncMillis = Date.parse(String(listed?.lastSyncTime));
    expect(syncMillis).toBeGreaterThanOrEqual(startMillis);
    await expectText(await findDeviceRow("console-idle"), formatTime(syncMillis));
  };
  await checkSyncTime();
  await device.sync({ timeoutMillis: Infinity });
  // After this time, a node records even a sync that changes nothing.
  await page.waitForTimeout(10_000);
  await checkSyncTime();
});

test("returns to page 1 when the last card of page 2 is dismissed", async () => {
  const device = await openDevice("console-pages");
  await device.sync({ timeoutMillis: Infinity });
  for (let index = 0; index < 21; index++) {
    await device.transact((tx) => tx.insert(ROOT_ID, `not-authorized-${index}`));
  }
  await device.sync({ timeoutMillis: Infinity });
  await openPage("Inbox");
  await page.getByRole("heading", { name: "Inbox" }).waitFor();
  await submitSearch("Exact device name", "console-pages");
  const cards = page.getByRole("article");
  await expect.poll(() => cards.filter({ hasText: "console-pages" }).count()).toBe(20);
  await page.getByRole("button", { name: "Next" }).click();
  await expect.poll(() => cards.count()).toBe(1);

  await cards.getByRole("button", { name: "Dismiss" }).click();
  await expect.poll(() => cards.count()).toBe(20);
  expect(await page.getByText("No unresolved transaction").count()).toBe(0);
});

/** Loads `address` in a new document, as the administrator. */
async function loadAddress(
  address: string,
  url = cluster.urls[0],
  token = cluster.token,
): Promise<void> {
  await page.goto(`${url}/health`);
  await page.evaluate((value) => sessionStorage.setItem("console-token", value), token);
  await page.goto(`${url}/#/${address}`);
}

function setPhone(name: string, phone: string): Promise<void> {
  return commitInOffice(`{"op":"ensure","parent":"/console","name":"${name}"},
    {"op":"set","node":"/console/${name}","field":"phone","value":"${phone}"}`);
}

/** Returns the ID of a refused edit. `name` is its author, its business key and its node's name. */
async function refuseEdit(name: string): Promise<string> {
  await setPhone(name, "initial");
  const rep = await openDevice(name);
  await rep.sync({ timeoutMillis: Infinity });
  const { id } = await rep.transact((tx) => {
    tx.setMetadata("order", name);
    tx.set(tx.resolve(`/console/${name}`), "phone", "rep");
  });
  await setPhone(name, "office");
  await rep.sync({ timeoutMillis: Infinity });
  return id;
}

async function resolveInOffice(
  action: "retry" | "dismiss",
  request: object,
  { urls, token } = cluster,
) {
  const response = await fetch(`${urls[0]}/v1/inbox/${action}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify(request),
  });
  expect(response.status).toBe(200);
  return (await response.json()) as ResolutionReply;
}

test("filters the inbox by reason, and skips in bulk after a dry run", async () => {
  await refuseEdit("bulk");
  const rep = await openDevice("bulk");
  await rep.sync({ timeoutMillis: Infinity });
  await rep.transact((tx) => tx.insert(ROOT_ID, "not-authorized"));
  await rep.sync({ timeoutMillis: Infinity });
  await loadAddress("inbox?author=bulk");
  const cards = page.getByRole("article");
  await expect.poll(() => cards.count()).toBe(2);
  await page.getByLabel("Reason").selectOption("VALUE_CHANGED");
  await page.getByRole("button", { name: "Search" }).click();
  await expect.poll(() => cards.count()).toBe(1);
  await cards.getByText("Later changes of its fields").click();
  await expectText(page.getByLabel("Later changes"), "phone: initial → office");

  await page.getByRole("button", { name: "Retry all without" }).click();
  await expectText(page.getByLabel("Bulk actions"), "would be committed: 1. Skipped operations: 1");
  await saveScreenshot("inbox-bulk");
  expect(await runListing("transactions", "inbox", "--json", "--device", "bulk")).toHaveLength(2);
  await page.getByRole("button", { name: "Confirm" }).click();

  await expectText(page.getByRole("status"), "were committed: 1.");
  expect(await runListing("transactions", "inbox", "--json", "--device", "bulk")).toMatchObject([
    { verdict: { error: { code: "NOT_AUTHORIZED" } } },
  ]);
});

test("a bulk dry run judges its entries in order, and says that it lists only a part", async () => {
  const setStock = (value: number) =>
    commitInOffice(`{"op":"set","node":"/console/ordered","field":"stock","value":${value}}`);
  await setPhone("ordered", "initial");
  await setStock(1000);
  const rep = await openDevice("ordered");
  await rep.sync({ timeoutMillis: Infinity });
  for (let index = 0; index < 101; index++) {
    await rep.transact((tx) => {
      tx.add(tx.resolve("/console/ordered"), "stock", -1, { min: 0 });
      tx.insert(tx.resolve("/console/ordered"), `order${index}`);
    });
  }
  await rep.transact((tx) => tx.insert(tx.resolve("/console/ordered/order0"), "line"));
  await setStock(0);
  await rep.sync({ timeoutMillis: Infinity });
  await setStock(1);
  await loadAddress("inbox?author=ordered");
  const section = page.getByLabel("Bulk actions");

  await page.getByRole("button", { name: "Retry all…" }).click();
  await expectText(section, "would be committed: 2. Left in the inbox: 100.");
  await expectText(section, "Further entries that are not listed: 2.");
  await page.getByRole("button", { name: "List more" }).click();
  await expect.poll(() => section.getByRole("link").count()).toBe(102);
  await page.getByRole("button", { name: "Confirm" }).click();

  await expectText(page.getByRole("status"), "were committed: 2. Left in the inbox: 100.");
  await runCommand(
    ...["transactions", "bulk", "dismiss", "--device", "ordered", "--cluster", cluster.directory],
  );
});

test("a confirmed bulk skip leaves an entry that has changed since its dry run", async () => {
  await refuseEdit("changed");
  await setPhone("changed", "initial");
  await loadAddress("inbox?author=changed");
  const section = page.getByLabel("Bulk actions");
  await page.getByRole("button", { name: "Retry all without" }).click();
  await expectText(section, "would be committed: 1. Skipped operations: 0");

  await setPhone("changed", "erp");
  await page.getByRole("button", { name: "Confirm" }).click();

  await expectText(page.getByRole("status"), "were committed: 0.");
  await expectText(section, "it would skip the operations [0], and the dry run listed []");
  await runCommand(
    ...["transactions", "bulk", "dismiss", "--device", "changed", "--cluster", cluster.directory],
  );
});

test("a repeated search loads the current state again", async () => {
  await refuseEdit("repeated");
  await loadAddress("transactions?businessKey=repeated");
  await expectText(page.getByLabel("Current state"), "office");
  await setPhone("repeated", "changed-since");
  await page.getByRole("button", { name: "Search" }).click();
  await expectText(page.getByLabel("Current state"), "changed-since");
});

test("shows a typed time after the page's loading, and reloads a path that is opened again", async () => {
  const fields = page.getByLabel("Fields");
  await setPhone("typed", "first");
  await loadAddress("tree/console/typed");
  await expectText(fields, "first");
  await setPhone("typed", "second");
  await page.waitForTimeout(1100);
  const betweenMillis = Date.now();
  await page.waitForTimeout(2100);
  await setPhone("typed", "third");
  await submitTime(betweenMillis);
  await expectText(fields, "second");
  await submitTime(Date.now() + 3_600_000);
  await expectText(fields, "third");
  await setPhone("typed", "fourth");
  await page.getByRole("button", { name: "Open" }).click();
  await expectText(fields, "fourth");
});

test.for(["dismiss", "retry"] as const)("a %s that applies nothing says so", async (action) => {
  const transaction = await refuseEdit(`empty-${action}`);
  await resolveInOffice(action, { transaction, ...(action === "retry" && { skip: [0] }) });
  await loadAddress(`transactions?businessKey=empty-${action}`);
  await expect
    .poll(() => page.locator("article header .badge").allTextContents())
    .toEqual(["not applied", "refused"]);
  await expectText(
    page.getByRole("article"),
    action === "retry" ? "Retried without any effect" : "Dismissed by",
  );
});

test("links from a refused retry of the office to the waiting entry", async () => {
  const transaction = await refuseEdit("linked");
  await setPhone("linked", "listed");
  const { base } = await resolveInOffice("retry", { transaction });
  await setPhone("linked", "unlisted");
  const { verdicts } = await resolveInOffice("retry", { transaction, base, consent: [0] });
  expect(verdicts).toMatchObject([{ status: "refused" }]);
  await loadAddress("transactions?businessKey=linked");
  await page.getByRole("article").first().getByRole("link", { name: "inbox" }).click();
  await expectText(page.locator(".refusal"), "order linked");
});

test("covers the tree while another snapshot loads", async () => {
  const proxy = await NodeProxy.start(cluster.urls[0]);
  await loadAddress("tree/console/acme", proxy.url);
  await expectText(page.getByLabel("Fields"), "Salem");
  proxy.setState("frozen");
  await submitTime(Date.now() - 86_400_000);
  await page.getByText("Loading…").first().waitFor();
  proxy.setState("online");
  await expectText(page.getByLabel("Nodes"), "does not exist at this time");
  await expect.poll(() => page.getByText("Loading…").count()).toBe(0);
});

test("names the survivor of a merge, and the earlier path of a moved node", async () => {
  await commitInOffice(`{"op":"insert","parent":"/console","name":"duplicate"},
    {"op":"insert","parent":"/console","name":"mobile","fields":{"phone":"before-move"}}`);
  const [version] = await runListing("history", "/console/mobile");
  await commitInOffice(`{"op":"set","node":"/console/mobile","field":"phone","value":"later"}`);
  await commitInOffice(`{"op":"merge","node":"/console/duplicate","into":"/console/mobile"}`);
  await commitInOffice(`{"op":"insert","parent":"/console","name":"east"},
    {"op":"move","node":"/console/mobile","parent":"/console/east"}`);
  const fields = page.getByLabel("Fields");
  await loadAddress("tree/console/duplicate");
  await expectText(fields, "merged into /console/mobile by admin");
  await loadAddress(`tree/console/east/mobile?at=${String(version?.timestamp)}`);
  await fields.getByRole("link", { name: "/console/mobile" }).click();
  await expectText(fields, "before-move");
});

test.for(["inbox", "transactions"])("Back restores the search and the page: %s", async (name) => {
  const device = await openDevice(`back-${name}`);
  await device.sync({ timeoutMillis: Infinity });
  for (let index = 0; index < (name === "inbox" ? 21 : 11); index++) {
    await device.transact((tx) => tx.insert(ROOT_ID, `not-authorized-${index}`));
  }
  await device.sync({ timeoutMillis: Infinity });
  await loadAddress(name);
  await submitSearch("Exact device name", `back-${name}`);
  await page.getByRole("button", { name: "Next" }).click();
  await expect.poll(() => page.getByRole("article").count()).toBe(1);
  await openPage("Cluster");
  await page.getByText("Shards", { exact: true }).waitFor();
  await page.goBack();
  await expectText(page.getByLabel("Pages"), "Page 2");
  await expect.poll(() => page.getByRole("article").count()).toBe(1);
});

test("offers no retry of a placeholder", async () => {
  const device = await Device.open(new MemoryStorage(), {
    urls: cluster.urls,
    token: await issueToken(cluster, "oversized", "--write", "/console"),
    fetch: async (url, init) =>
      (init?.body as Uint8Array).length > 100_000
        ? new Response("", { status: 413 })
        : fetch(url, init),
  });
  onTestFinished(() => device.close());
  await device.subscribe(["/console"]);
  await device.sync({ timeoutMillis: Infinity });
  const text = randomBytes(200_000).toString("base64");
  await device.transact((tx) => tx.insert(tx.resolve("/console"), "", { text }));
  await device.sync({ timeoutMillis: Infinity });
  await loadAddress("inbox?author=oversized");
  const card = page.getByRole("article");
  await expectText(card, "size limit of a proxy");
  expect(await card.getByRole("button").allTextContents()).toEqual(["Dismiss"]);
  await card.getByRole("button").click();
  await expectText(page.getByRole("status"), "The transaction is dismissed.");
});

test("reports a frozen node while its request is still open, and recovers", async () => {
  const proxy = await NodeProxy.start(cluster.urls[0]);
  const tab = await browser.newPage();
  const failedUrls: string[] = [];
  tab.on("requestfailed", (request) => failedUrls.push(request.url()));
  await tab.goto(`${proxy.url}/#token=${cluster.token}`);
  await tab.getByText("Healthy").waitFor({ timeout: 0 });
  failedUrls.length = 0;

  proxy.setState("frozen");
  await tab.getByText("Disconnected").waitFor({ timeout: 0 });
  expect(failedUrls).toEqual([]);
  expect(await tab.getByText("up", { exact: true }).count()).toBe(0);
  await saveScreenshots(tab, "console-frozen");
  proxy.setState("online");
  await tab.getByText("Healthy").waitFor({ timeout: 0 });
  await tab.close();
});

test("shows a store as active if its pin precedes the first commit", async () => {
  const emptyCluster = await startCluster("--nodes", "1", "--shards", "1");
  onTestFinished(() => deleteCluster(emptyCluster));
  const device = await Device.open(new MemoryStorage(), emptyCluster);
  await device.sync({ timeoutMillis: Infinity });
  await device.close();
  await page.goto(`${emptyCluster.urls[0]}/#token=${emptyCluster.token}`);
  const row = await findDeviceRow("admin");
  await expectText(row, "active");
  await row.getByRole("button", { name: "Retire" }).click();
  await expectText(row, "no pin, can write");
});

async function startSingleNode(...options: string[]) {
  const started = await startCluster("--nodes", "1", "--shards", "1", ...options);
  onTestFinished(() => deleteCluster(started));
  return started;
}

test("reports a pruned snapshot, and shows no values under its time", async () => {
  const pruning = await startSingleNode("--retention", "3s");
  const setCity = (city: string) =>
    commitInOffice(`{"op":"set","node":"/acme","field":"city","value":"${city}"}`, pruning);
  await commitInOffice(`{"op":"insert","parent":"/","name":"acme"}`, pruning);
  const listTransactions = async () => {
    const headers = { Authorization: `Bearer ${pruning.token}` };
    const response = await fetch(`${pruning.urls[0]}/v1/transactions?limit=2`, { headers });
    return ((await response.json()) as TransactionPage).transactions;
  };
  const [creation] = await listTransactions();
  // A snapshot read would hold the history, so this watches the second transaction's operations.
  const readEffects = async () => {
    await setCity("Salem");
    return (await listTransactions())[1]?.effects;
  };
  await expect.poll(readEffects, { interval: 500 }).toEqual([]);
  await loadAddress(`tree/acme?at=${creation?.timestamp}`, pruning.urls[0], pruning.token);
  await expectText(page.getByRole("alert"), "horizon");
  expect(await page.getByRole("main").textContent()).not.toContain("Salem");
});

test("does not show a pruned retry that skipped every operation as committed", async () => {
  const pruning = await startSingleNode("--retention", "3s");
  const headers = { Authorization: `Bearer ${pruning.token}` };
  const setCity = () =>
    commitInOffice(`{"op":"set","node":"/acme","field":"city","value":"Salem"}`, pruning);
  await commitInOffice(`{"op":"insert","parent":"/","name":"acme"}`, pruning);
  const token = await issueToken(pruning, "pruned", "--write", "/acme");
  const rep = await Device.open(new MemoryStorage(), { urls: pruning.urls, token });
  onTestFinished(() => rep.close());
  await rep.subscribe(["/acme"]);
  await rep.sync({ timeoutMillis: Infinity });
  const { id } = await rep.transact((tx) => {
    tx.setMetadata("order", "pruned");
    tx.set(tx.resolve("/acme"), "city", "Bend");
  });
  await setCity();
  await rep.sync({ timeoutMillis: Infinity });
  await resolveInOffice("retry", { transaction: id, skip: [0] }, pruning);
  await runCommand("devices", "retire", "pruned", "--cluster", pruning.directory);
  const readRetry = async () => {
    await setCity();
    const url = `${pruning.urls[0]}/v1/transactions?businessKey=pruned`;
    return ((await (await fetch(url, { headers })).json()) as TransactionPage).transactions[1];
  };
  await expect
    .poll(readRetry, { interval: 500 })
    .toMatchObject({ verdict: { status: "committed" }, resolves: [] });
  await loadAddress("transactions?businessKey=pruned", pruning.urls[0], pruning.token);
  const badges = page.locator("article header .badge");
  await badges.first().waitFor();
  await saveScreenshot("pruned-retry");
  expect(await badges.allTextContents()).toEqual(["retried", "refused"]);
  await expectText(page.getByRole("article"), "Retried with unknown effects");
});

test("follows a split, and shows the history after a restore", async () => {
  const source = await startSingleNode();
  await commitInOffice(
    `{"op":"insert","parent":"/","name":"acme","fields":{"city":"Bend"}}`,
    source,
  );
  await commitInOffice(`{"op":"set","node":"/acme","field":"city","value":"Salem"}`, source);
  await loadAddress("cluster", source.urls[0], source.token);
  await page.getByText("Healthy").waitFor();
  await runCommand("cluster", "split", "--shard", "1", "--cluster", source.directory);
  await expect.poll(() => page.getByRole("cell", { name: "Node 1" }).count()).toBe(3);

  const backupDirectory = `${source.directory}/backup`;
  await runCommand("backup", backupDirectory, "--cluster", source.directory);
  const restored = await startSingleNode("--for-restore", "--keys-from", source.directory);
  await loadAddress("cluster", restored.urls[0], restored.token);
  await expectText(page.getByRole("main"), "awaits a restore");
  await runCommand("restore", backupDirectory, "--cluster", restored.directory);
  await page.getByText("Healthy").waitFor();
  await page.goto(`${restored.urls[0]}/#/tree/acme`);
  await expectText(page.getByLabel("History"), "city: Bend → Salem");
  await page.getByTitle("Show the tree at this commit").last().click();
  await expectText(page.getByLabel("Fields"), "Bend");
});

test("follows the moves of a drain, and reads the tree after them", async () => {
  const moving = await startCluster("--nodes", "2", "--shards", "2", "--replicas", "1");
  onTestFinished(() => deleteCluster(moving));
  await commitInOffice(
    `{"op":"insert","parent":"/","name":"acme","fields":{"city":"Bend"}}`,
    moving,
  );
  await loadAddress("cluster", moving.urls[0], moving.token);
  await page.getByText("Healthy").waitFor();
  const listBadges = (name: string) =>
    page.getByRole("table", { name }).locator(".badge").allTextContents();
  const description = await readFile(`${moving.directory}/cluster.json`, "utf8");
  const { pid } = (JSON.parse(description) as { nodes: [unknown, { pid: number }] }).nodes[1];

  // The move cannot end while the node that has the shard is paused.
  process.kill(pid, "SIGSTOP");
  try {
    // No move is planned once the node has been silent for 3 s, and a command can start later.
    const response = await fetch(`${moving.urls[0]}/v1/cluster/drain`, {
      method: "POST",
      headers: { Authorization: `Bearer ${moving.token}`, "Content-Type": "application/json" },
      body: `{"nodeId":2}`,
    });
    expect(response.status, await response.text()).toBe(200);
    await expect.poll(() => listBadges("Nodes")).toEqual(["up", "no answer", "draining"]);
    await expect
      .poll(async () => (await listBadges("Shards")).join())
      .toContain("none,1 joins,2 down");
    const figures = page.getByRole("row", { name: "2 down" }).locator(".number");
    expect(await figures.allTextContents()).toEqual(["", "", "", ""]);
    await saveScreenshot("moving");
  } finally {
    process.kill(pid, "SIGCONT");
  }

  await expect.poll(() => listBadges("Shards")).toEqual(["1", "1", "1"]);
  await expect.poll(() => listBadges("Nodes")).toEqual(["up"]);
  await page.getByText("Healthy").waitFor();
  await page.goto(`${moving.urls[0]}/#/tree/acme`);
  await expectText(page.getByLabel("Fields"), "Bend");
});

test("only another administrator revokes or reinstates an administrator", async () => {
  const subject = "console-operator";
  const token = await issueToken(cluster, subject, "--admin");
  const device = await Device.open(new MemoryStorage(), { urls: cluster.urls, token });
  await device.sync({ timeoutMillis: Infinity });
  await device.close();
  await page.goto(`${cluster.urls.at(-1)}/?operator#token=${token}`);
  const row = await findDeviceRow(subject);
  await row.getByRole("button", { name: "Revoke" }).click();
  await expectText(page.getByRole("status"), "would lock you out");
  await saveScreenshot("own-revocation");
  expect(await runListing("devices", "list", subject)).toMatchObject([{ revoked: false }]);

  await runCommand("devices", "revoke", subject, "--cluster", cluster.directory);
  await expectText(page.getByRole("alert"), "is revoked");
  await loadAddress("cluster");
  await findDeviceRow(subject);
  await row.getByRole("button", { name: "Reinstate" }).click();
  await expectText(row, "active");
});

test("creates an index, finds nodes by value in pages, and drops it", async () => {
  const inserts = Array.from(
    { length: 51 },
    (_, index) =>
      `{"op":"insert","parent":"/find","name":"n${index}","fields":{"code":${index},"note":${JSON.stringify(MARKUP)}}}`,
  );
  await commitInOffice(`{"op":"insert","parent":"/","name":"find"},${inserts.join()}`);
  await loadAddress("find");
  await page.getByRole("textbox", { name: "Index name" }).fill("console-code");
  await page.getByRole("textbox", { name: "Path pattern" }).fill("/find/*x");
  await submitSearch("Indexed field", "code");
  await expectText(page.getByRole("status"), "only as a whole name");
  await submitSearch("Path pattern", "/find/*");
  const row = page.getByRole("row", { name: "console-code" });
  await expectText(row, "ready");

  await page.getByRole("combobox", { name: "Index" }).selectOption("console-code");
  await submitSearch("Equals", "7");
  await expectText(page.getByLabel("Matches"), "/find/n7");
  await expectText(page.getByLabel("Matches"), MARKUP);
  await saveScreenshot("find");
  await loadAddress("find?index=console-code&min=0");
  await page.getByRole("button", { name: "Next" }).click();
  await expect.poll(listMatches).toEqual(["/find/n50"]);

  await row.getByRole("button", { name: "Drop" }).click();
  await expectText(page.getByRole("status"), "Dropped console-code");
  await expect.poll(() => row.count()).toBe(0);
  await expect.poll(listMatches).toEqual([]);
});

function listMatches(): Promise<string[]> {
  return page.getByLabel("Matches").locator("th > a").allTextContents();
}

/** Inserts `/name/n0`, `/name/n1` and so on, and indexes their field `name`. */
async function createIndexedNodes(name: string, fieldsOfNodes: object[]): Promise<void> {
  const inserts = fieldsOfNodes.map((fields, index) =>
    JSON.stringify({ op: "insert", parent: `/${name}`, name: `n${index}`, fields }),
  );
  await commitInOffice(`{"op":"insert","parent":"/","name":"${name}"},${inserts.join()}`);
  await runListing("index", "create", name, "--path", `/${name}/*`, "--on", name);
}

test("a range of digits finds the numbers and then the texts, and keeps its page and path", async () => {
  const values = [...Array.from({ length: 51 }, (_, index) => 10_000 + index), "10050", "20000"];
  await createIndexedNodes(
    "zip",
    values.map((zip) => ({ zip })),
  );

  await loadAddress("find?index=zip&min=10000&max=10100");
  await page.getByRole("button", { name: "Next" }).click();
  await expect.poll(listMatches).toEqual(["/zip/n50", "/zip/n51"]);

  await page.getByRole("link", { name: "/zip/n51" }).click();
  await page.getByRole("region", { name: "Fields" }).waitFor();
  await page.goBack();
  await expect.poll(listMatches).toEqual(["/zip/n50", "/zip/n51"]);

  await loadAddress("find?index=zip&min=10000&path=/zip/n52");
  await submitSearch("From", "10001");
  await expect.poll(() => page.url()).toContain("min=10001");
  await expect.poll(listMatches).toEqual(["/zip/n52"]);
});

test("a match says that it shows only a part of its fields", async () => {
  await createIndexedNodes("large", [{ large: 1 }]);
  const writes = Array.from({ length: 20 }, (_, index) =>
    JSON.stringify({
      op: "set",
      node: "/large/n0",
      field: `f${index}`,
      value: "x ".repeat(30_000),
    }),
  );
  await commitInOffice(writes.join());

  await loadAddress("find?index=large&equals=1");

  await expectText(page.getByLabel("Matches"), "It has further fields");
});

test("the navigation fits a narrow screen, and the cards' content has a margin", async () => {
  await setPhone("margin", "initial");
  const [commit] = await runListing("history", "/console/margin");
  await page.setViewportSize({ width: 360, height: 780 });
  onTestFinished(() => page.setViewportSize({ width: 1180, height: 820 }));
  const readLeftEdge = async (locator: Locator) => (await locator.boundingBox())?.x ?? NaN;

  await loadAddress(`transactions?id=${String(commit?.transaction)}`);

  const buttonEdge = await readLeftEdge(page.getByRole("button", { name: "Revert…" }));
  expect(buttonEdge).toBe(await readLeftEdge(page.getByText("committed", { exact: true })));
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(360);
  await openPage("Find");
  expect(await readLeftEdge(page.getByRole("heading", { name: "Indexes" }))).toBe(buttonEdge);
});

async function attachFile(field: string, content: string): Promise<void> {
  await page.getByLabel("Name of the attachment").fill(field);
  const file = { name: "file.pdf", mimeType: "application/pdf", buffer: Buffer.from(content) };
  await page.getByLabel("File to attach").setInputFiles(file);
  await page.getByRole("button", { name: "Attach", exact: true }).click();
}

test("an attachment replaces a value after a confirmation, and only once it is stored", async () => {
  await setPhone("attach", "555-0100");
  await loadAddress("tree/console/attach");
  await page.getByText("Attach a file").click();
  const fields = page.getByRole("region", { name: "Fields" });
  await page.route("**/v1/attachments/upload", (route) => route.fulfill({ status: 400 }));
  const questions: string[] = [];
  page.once("dialog", (dialog) => questions.push(dialog.message()));

  await attachFile("phone", "%PDF-1.7 first");

  await fields.getByRole("alert").waitFor();
  await page.unrouteAll();
  expect(await runListing("tree", "/console/attach")).toMatchObject([
    { fields: { phone: "555-0100" } },
  ]);
  expect(questions.join()).toMatch(/Replace .* phone/);

  await attachFile("phone", "%PDF-1.7 second");
  await fields.getByRole("button", { name: "Open" }).click();
  const download = page.waitForEvent("download");
  await fields.getByRole("link", { name: "Save file" }).click();
  expect(await readFile(await (await download).path(), "utf8")).toBe("%PDF-1.7 second");
  expect((await download).suggestedFilename()).toBe("phone.pdf");
  await expect.poll(() => page.locator("main img").count()).toBe(0);
});

test("reverts a transaction after a dry run that lists what it spares", async () => {
  const formatSet = (field: string, value: number) =>
    `{"op":"set","node":"/undo","field":"${field}","value":${value}}`;
  await commitInOffice(`{"op":"insert","parent":"/","name":"undo","fields":{"a":1,"b":1}}`);
  await commitInOffice([formatSet("a", 2), formatSet("b", 2)].join());
  const [mistake] = await runListing("history", "/undo");
  await commitInOffice(formatSet("b", 3));
  await loadAddress(`transactions?id=${String(mistake?.transaction)}`);

  await page.getByRole("button", { name: "Revert…" }).click();
  await expectText(page.getByLabel("Revert"), "the field has been changed since");
  await saveScreenshot("revert");
  expect(await runListing("tree", "/undo")).toMatchObject([{ fields: { a: 2, b: 3 } }]);
  await page.getByRole("button", { name: "Confirm" }).click();

  await expectText(page.getByLabel("Revert"), "Reverted");
  expect(await runListing("tree", "/undo")).toMatchObject([{ fields: { a: 1, b: 3 } }]);
  await expect
    .poll(() => page.getByLabel("Current state").getByRole("row").allTextContents())
    .toEqual(["a1", "b3"]);

  await page.reload();
  await page.getByText("reverted", { exact: true }).waitFor();
  await page.getByRole("link", { name: "Open the revert" }).click();
  await page.getByRole("heading", { name: /^revert / }).waitFor();
  await page.getByRole("button", { name: "Revert…" }).click();
  await page.getByRole("button", { name: "Confirm" }).click();
  await expectText(page.getByLabel("Revert"), "Reverted");
  await page.goBack();
  await page.getByText("reverted and redone", { exact: true }).waitFor();
});

test("lists all of a revert, and asks again if its plan has changed", async () => {
  const formatSet = (field: string, value: number) =>
    `{"op":"set","node":"/replan","field":"${field}","value":${value}}`;
  const fields = Array.from({ length: 33 }, (_, index) => `f${index}`);
  await commitInOffice(`{"op":"insert","parent":"/","name":"replan","fields":{"f0":1,"f1":1}}`);
  await commitInOffice(fields.map((field) => formatSet(field, 2)).join());
  const [mistake] = await runListing("history", "/replan");
  await commitInOffice(formatSet("f0", 3));
  await loadAddress(`transactions?id=${String(mistake?.transaction)}`);
  const section = page.getByLabel("Revert");

  await page.getByRole("button", { name: "Revert…" }).click();
  await expectText(section, "f32");
  await commitInOffice([formatSet("f0", 2), formatSet("f1", 2)].join());
  await page.getByRole("button", { name: "Confirm" }).click();
  await expectText(section, "New dry run. Operations: 31. Spared changes: 2.");
  await page.getByRole("button", { name: "Confirm" }).click();

  await expectText(section, "Reverted. Operations: 31.");
  expect((await runListing("tree", "/replan"))[0]?.fields).toEqual({ f0: 2, f1: 2 });
});

test("erases a field, and reports what is pending", async () => {
  await commitInOffice(
    `{"op":"insert","parent":"/","name":"erasure","fields":{"phone":"555-0100","tier":"gold"}}`,
  );
  const [{ id }] = (await runListing("tree", "/erasure")) as [{ id: string }];
  await loadAddress(`erasures?node=${id}`);
  await page.getByRole("textbox", { name: "Fields" }).fill("phone,");
  await submitSearch("Ticket", MARKUP);
  await expectText(page.getByRole("status"), "non-empty names");

  await submitSearch("Fields", "phone tier");
  await expectText(page.getByRole("status"), 'never had the field "phone tier"');

  const confirmation = page.waitForEvent("dialog");
  await submitSearch("Fields", "phone");

  expect((await confirmation).message()).toContain("the fields phone of /erasure?");
  const report = page.getByLabel("Report");
  await expectText(report, `the fields phone of ${id}`);
  await expectText(report, "by admin");
  await expectText(report, MARKUP);
  await expectText(report, "Pending: archive");
  await saveScreenshot("erasure");
  await report.getByRole("link").first().click();
  await expectText(page.getByLabel("Fields"), "Earlier values are erased: phone.");
  await expectText(page.getByLabel("Fields"), "gold");
  await openPage("Erasures");
  await expectText(page.getByRole("row", { name: "the fields phone" }), "pending");
});
