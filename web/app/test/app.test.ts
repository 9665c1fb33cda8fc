/** The example app in Chromium and WebKit, as `nomadtree demo --keep-running` serves it. */
import { randomBytes } from "node:crypto";
import {
  createLiveReference,
  Device,
  MemoryStorage,
  type NodeId,
  type TransactionBuilder,
} from "@nomadtree/sdk";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { issueToken, runCommand } from "../../test-support/cluster.js";
import { startDemo, type Demo } from "../../test-support/demo.js";
import { NodeProxy } from "../../test-support/node-proxy.js";
import { WebKit } from "../../test-support/webkit.js";
import { Rep } from "./rep.js";

interface FeedEvent {
  status: string;
  author: string;
  metadata: { label: string; businessKey: string };
}

let demo: Demo;
let office: Device;

beforeAll(async () => {
  demo = await startDemo();
  office = await Device.open(new MemoryStorage(), demo.cluster);
  await office.subscribe(["/sales"]);
});

afterAll(async () => {
  await office.close();
  await demo.stop();
});

function getSignInUrl(repName: string): string {
  return new RegExp(`${repName}: (http\\S+)`).exec(demo.output)?.[1] ?? "";
}

async function commitInOffice(body: (tx: TransactionBuilder) => unknown): Promise<void> {
  await office.sync({ timeoutMillis: Infinity });
  await office.transact(body);
  const { verdicts } = await office.sync({ timeoutMillis: Infinity });
  expect(verdicts).toMatchObject([{ status: "committed" }]);
}

/** Creates an account that no other test uses. Its name is its title. */
function createAccount(title: string, credit = 100_000): Promise<void> {
  return commitInOffice((tx) =>
    tx.insert(tx.resolve("/sales/accounts"), title, { title, credit, phone: "555-0100" }),
  );
}

function createProduct(title: string, available: number): Promise<void> {
  return commitInOffice((tx) => {
    const stock = createLiveReference(tx.insert(tx.resolve("/sales/stock"), title, { available }));
    tx.insert(tx.resolve("/sales/products"), title, { title, price: 10, stock });
  });
}

async function openRepAtAccount(repName: string, title: string): Promise<Rep> {
  const rep = await Rep.open(getSignInUrl(repName));
  await rep.openAccount(title);
  return rep;
}

/** Resolves the first refusal of an order through the back-office API. */
async function resolveInOffice(action: "retry" | "dismiss", businessKey: string, options = {}) {
  const [refusal] = await office.server.findRefusals({ businessKey });
  const response = await fetch(`${demo.cluster.urls[0]}/v1/inbox/${action}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${demo.cluster.token}` },
    body: JSON.stringify({ transaction: refusal?.transaction.id, ...options }),
  });
  expect(await response.json()).toMatchObject({ verdicts: [{ status: "committed" }] });
}

/** Reads the whole feed of the accounts, in small pages. */
async function readFeed(): Promise<FeedEvent[]> {
  const { urls, token } = demo.cluster;
  const events = [];
  for (let position = "from=earliest"; position !== "";) {
    const response = await fetch(`${urls[0]}/v1/feed?path=/sales/accounts&limit=3&${position}`, {
      headers: { Authorization: `Bearer ${token}` },
    });
    expect(response.status).toBe(200);
    const page = (await response.json()) as {
      events: FeedEvent[];
      cursor: string;
      hasMore: boolean;
    };
    events.push(...page.events);
    position = page.hasMore ? `cursor=${page.cursor}` : "";
  }
  return events;
}

function countCommits(events: FeedEvent[], orderNumber: string): number {
  return events.filter(
    ({ status, metadata }) =>
      status === "committed" && metadata.label === "order" && metadata.businessKey === orderNumber,
  ).length;
}

test("two reps work offline, repair a conflict, and each order is in the feed once", async () => {
  const [ana, ben] = [await Rep.open(getSignInUrl("ana")), await Rep.open(getSignInUrl("ben"))];
  for (const rep of [ana, ben]) {
    await rep.openAccount("Brightwater Hotel");
    await rep.setOnline(false);
  }

  const orderNumbers = [
    await ana.placeOrder({ "Espresso beans": 4, "Vanilla pods": 4 }),
    await ana.placeOrder({ "Oat milk": 10 }),
    await ben.placeOrder({ "Olive oil": 3, "Vanilla pods": 5 }),
  ];
  await ana.editPhone("555-0170");
  await ana.addNote("The kitchen reopens in March. Tomás wants a quote for weekly deliveries.");
  await ben.editPhone("555-0199");
  await ben.page.reload();
  await ben.waitForTopBar("2 saved on tablet");
  await ben.waitForTopBar("Offline");
  expect(await ben.main.innerText()).toMatch(/555-0199[^]*\$738\.55\s+Saved on tablet/);

  await ana.setOnline(true);
  await ana.waitForTopBar("All committed");
  await ben.setOnline(true);
  await ben.waitForTopBar("1 needs attention");
  await ben.main.getByText("555-0170").waitFor();
  expect(await ben.main.innerText()).toMatch(/5 × Vanilla pods Backorder/);
  await ben.setOnline(false);
  await ben.addNote("Left samples of the new espresso blend with the bar manager.");
  await ben.saveScreenshot("account");
  await ben.openOutbox();
  expect(await ben.main.innerText()).toMatch(
    /phone was changed by ana on .*\nIt is now “555-0170”/,
  );
  await ben.saveScreenshot("outbox");
  await ben.page.getByLabel("Phone to send").fill("555-0199 ext. 4");
  await ben.pressButton("Send again");
  await ben.setOnline(true);
  await ben.waitForTopBar("All committed");

  // Ana does nothing: the watch stream makes her tablet sync.
  await ana.main.getByText("555-0199 ext. 4").waitFor();
  expect(await ana.main.innerText()).toContain("$1,871.31");
  const events = await readFeed();
  expect(orderNumbers.map((number) => countCommits(events, number))).toEqual([1, 1, 1]);
  expect(events.filter(({ metadata }) => metadata.label === "order")).toHaveLength(3);
  const edits = events.filter(({ metadata }) => metadata.label === "detail");
  expect(edits.map(({ author, status }) => `${author} ${status}`)).toEqual([
    "ana committed",
    "ben refused",
    "ben committed",
  ]);
});

test("orders for a closed account and a removed product can be sent again, or discarded", async () => {
  const ana = await Rep.open(getSignInUrl("ana"));
  await ana.openAccount("Granite Peak Lodge");
  await ana.setOnline(false);
  const orderNumbers = [await ana.placeOrder({ "Bread flour": 2 })];
  await ana.addNote("To be discarded");
  await ana.openAccount("Driftwood Diner");
  orderNumbers.push(await ana.placeOrder({ "Paper cups": 5 }));
  await commitInOffice((tx) => {
    tx.delete(tx.resolve("/sales/accounts/account7"));
    tx.delete(tx.resolve("/sales/stock/sku6"));
  });

  await ana.setOnline(true);
  await ana.waitForTopBar("3 need attention");
  await ana.openOutbox();
  await ana.saveScreenshot("closed-account");
  expect(await ana.findCard("Bread flour").innerText()).toMatch(
    /for Granite Peak Lodge[^]*closed by admin/,
  );
  await ana.findCard("Bread flour").getByLabel("Account").selectOption("Driftwood Diner");
  await ana.findCard("Bread flour").getByRole("button", { name: "Send again" }).click();
  await ana.findCard("Paper cups").getByRole("button", { name: "Send again" }).click();
  ana.page.once("dialog", (dialog) => void dialog.accept());
  await ana.findCard("To be discarded").getByRole("button", { name: "Discard" }).click();
  await ana.waitForTopBar("All committed");

  await ana.openAccount("Driftwood Diner");
  expect(await ana.main.innerText()).toMatch(
    /5 × Paper cups Backorder[^]*Credit hold[^]*2 × Bread flour/,
  );
  const events = await readFeed();
  expect(orderNumbers.map((number) => countCommits(events, number))).toEqual([1, 1]);
});

test("users' text stays text on every page", async () => {
  const markup = `<img id="injected" src="x" onerror="throw 1"></textarea>&amp;`;
  await commitInOffice((tx) => {
    const fields = { title: markup, city: markup, contact: markup, phone: markup };
    tx.insert(tx.resolve("/sales/accounts"), "markup", fields);
    tx.insert(tx.resolve("/sales/products"), "markup", { title: markup, unit: markup, price: 1 });
  });
  const ben = await Rep.open(getSignInUrl("ben"));
  const checkPage = async (occurrenceCount: number) => {
    await expect
      .poll(async () => (await ben.main.innerText()).split(markup).length - 1)
      .toBe(occurrenceCount);
    expect(await ben.page.locator("#injected").count()).toBe(0);
  };

  await ben.openAccount(markup);
  await ben.setOnline(false);
  await ben.addNote(markup);
  await ben.placeOrder({ [markup]: 1 });
  await checkPage(6);
  await ben.main.getByRole("link", { name: "New order" }).click();
  await checkPage(3);
  await ben.openAccount(markup);
  await ben.editPhone(`ben ${markup}`);
  await commitInOffice((tx) =>
    tx.set(tx.resolve("/sales/accounts/markup"), "phone", `office ${markup}`),
  );
  await ben.setOnline(true);
  await ben.waitForTopBar("1 needs attention");
  await ben.openOutbox();
  // The refused edit has three occurrences, and the notice of the order has three.
  await checkPage(6);
});

test("the app is installable, and keeps saved work through a sign-out and a rejected token", async () => {
  const url = getSignInUrl("ana");
  const ana = await Rep.open(url);
  const devTools = await ana.context.newCDPSession(ana.page);
  expect(await devTools.send("Page.getInstallabilityErrors")).toEqual({ installabilityErrors: [] });
  expect(ana.page.url()).not.toContain("token");
  await ana.openAccount("Café Solstice");
  await ana.setOnline(false);
  await ana.addNote("Survives");

  await ana.signOut();
  await ana.page.getByLabel("Sign-in link or token").fill(`${url.slice(0, -8)}AAAAAAAA`);
  await ana.saveScreenshot("sign-in");
  await ana.context.setOffline(false);
  await ana.pressButton("Sign in");
  await ana.page.getByText("Your sign-in is invalid").waitFor();
  await ana.waitForTopBar("1 saved on tablet");
  await ana.page.goto(url);

  await ana.waitForTopBar("All committed");
  await ana.openAccount("Café Solstice");
  await ana.main.getByText("Survives").waitFor();
  await ana.page.setViewportSize({ width: 820, height: 1180 });
  await ana.saveScreenshot("portrait");
  await ana.page.setViewportSize({ width: 390, height: 844 });
  await ana.saveScreenshot("phone");
  expect(await ana.page.evaluate(() => document.documentElement.scrollWidth)).toBe(390);
});

test("a quantity is what was typed key by key, and Enter places no order", async () => {
  await createAccount("Typing");
  const ana = await openRepAtAccount("ana", "Typing");
  await ana.main.getByRole("link", { name: "New order" }).click();
  const [flour, sugar] = [ana.getQuantityField("Bread flour"), ana.getQuantityField("Cane sugar")];
  await sugar.pressSequentially("105");
  for (const key of ["Home", "Delete", "2"]) {
    await sugar.press(key);
  }
  expect.soft(await sugar.inputValue()).toBe("205");
  for (const text of ["2.5", "1,000", "1e3", "-4", "10000", "2²", "①"]) {
    await flour.selectText();
    await ana.page.keyboard.type(text);
    expect(await flour.inputValue()).toBe(text);
    expect(await ana.main.getByRole("alert").innerText()).toMatch(/Bread flour must be a whole/);
    expect(await ana.page.getByRole("button", { name: "Place order" }).isDisabled()).toBe(true);
  }
  await ana.saveScreenshot("invalid-quantity");

  await flour.selectText();
  await ana.page.keyboard.type("２\n5");
  await ana.pressButton("More Bread flour");
  await ana.pressButton("Place order");
  const orders = ana.main.getByRole("region", { name: "Orders" });
  await orders.getByText("Committed").waitFor();
  expect(await orders.getByRole("listitem").allInnerTexts()).toEqual([
    "26 × Bread flour",
    "205 × Cane sugar",
  ]);
});

test("an edit that is sent to another account says which value it replaces", async () => {
  await createAccount("Closing");
  await createAccount("Successor");
  const setPhone = (phone: string) =>
    commitInOffice((tx) => tx.set(tx.resolve("/sales/accounts/Successor"), "phone", phone));
  await setPhone("0222");
  const ana = await openRepAtAccount("ana", "Closing");
  await ana.setOnline(false);
  await ana.editPhone("555-0111");
  await commitInOffice((tx) => tx.delete(tx.resolve("/sales/accounts/Closing")));
  await ana.setOnline(true);
  await ana.openOutbox();

  await ana.main.getByLabel("Account").selectOption("Successor");
  await ana.main.getByText("replaces the phone “0222”").waitFor();
  await setPhone("0333");
  await ana.main.getByText("replaces the phone “0333”").waitFor();
  await ana.pressButton("Send again");

  await ana.waitForTopBar("All committed");
  await ana.openAccount("Successor");
  await ana.main.getByText("555-0111").waitFor();
});

test("a double tap on Send again sends one card", async () => {
  const titles = ["Tap 1", "Tap 2"];
  for (const title of titles) {
    await createAccount(title);
  }
  const ana = await openRepAtAccount("ana", "Tap 2");
  await ana.setOnline(false);
  for (const title of titles) {
    await ana.openAccount(title);
    await ana.editPhone("555-0111");
    await commitInOffice((tx) => tx.set(tx.resolve(`/sales/accounts/${title}`), "phone", "0222"));
  }
  await ana.setOnline(true);
  await ana.openOutbox();
  await ana.findCard("Tap 2").getByText("It is now “0222”").waitFor();

  await ana.findCard("Tap 1").getByRole("button", { name: "Send again" }).click();
  // The second tap arrives at the same coordinates, as soon as the next card has moved there.
  await ana.page.waitForFunction(() => document.querySelectorAll(".repair").length === 1);
  await ana.page.mouse.down();
  await ana.page.mouse.up();

  // This note is queued after all that the taps queued.
  await ana.openAccount("Tap 1");
  await ana.addNote("After the taps");
  await ana.main.getByRole("article").getByText("Committed").waitFor();
  await office.sync({ timeoutMillis: Infinity });
  const phones = office.read((reader) =>
    titles.map((title) => reader.getNode(`/sales/accounts/${title}`).getText("phone")),
  );
  expect(phones).toEqual(["555-0111", "0222"]);
  await ana.waitForTopBar("1 needs attention");
});

test("a hold and a backorder that arise at sync are announced until acknowledged", async () => {
  await createAccount("Fallbacks", 100);
  await createProduct("Saffron", 5);
  const ana = await openRepAtAccount("ana", "Fallbacks");
  await ana.setOnline(false);
  const number = await ana.placeOrder({ Saffron: 4 });
  await commitInOffice((tx) => {
    tx.add(tx.resolve("/sales/stock/Saffron"), "available", -3);
    tx.add(tx.resolve("/sales/accounts/Fallbacks"), "credit", -90);
  });
  await ana.setOnline(true);
  await ana.waitForTopBar("1 notice");
  await ana.page.reload();
  await ana.openOutbox();
  expect(await ana.findCard(number).innerText()).toMatch(
    /Committed[^]*Saffron is on backorder[^]*The order is on hold/,
  );

  const order = `/sales/accounts/Fallbacks/orders/${number}` as const;
  await commitInOffice((tx) => tx.set(tx.resolve(order), "status", "open"));
  await expect.poll(() => ana.findCard(number).innerText()).not.toContain("is on hold");
  expect(await ana.findCard(number).innerText()).toContain("Saffron is on backorder");
  await commitInOffice((tx) => tx.set(tx.resolve(`${order}/1`), "backorder", null));
  await ana.findCard(number).getByText("no longer has a hold or a backorder").waitFor();
  await ana.pressButton("OK");
  await ana.main.getByText("All your work is committed.").waitFor();
});

test.for([
  { action: "dismiss", hasOwnRetry: false },
  { action: "retry", hasOwnRetry: false },
  { action: "dismiss", hasOwnRetry: true },
  { action: "retry", hasOwnRetry: true },
] as const)("the office's $action is shown once (own retry: $hasOwnRetry)", async (parameters) => {
  const { action, hasOwnRetry } = parameters;
  const title = `Office ${action} ${hasOwnRetry}`;
  await createAccount(title);
  await createProduct(title, 5);
  const ana = await openRepAtAccount("ana", title);
  await ana.setOnline(false);
  const number = await ana.placeOrder({ [title]: 2 });
  await commitInOffice((tx) => tx.delete(tx.resolve(`/sales/stock/${title}`)));
  await ana.setOnline(true);
  await ana.waitForTopBar("1 needs attention");
  if (hasOwnRetry) {
    await ana.setOnline(false);
    await ana.openOutbox();
    await ana.pressButton("Send again");
    await ana.waitForTopBar("1 saved on tablet");
    await ana.openAccount(title);
  }
  await resolveInOffice(action, number, action === "retry" ? { skip: [3] } : {});
  await ana.setOnline(true);

  if (action === "retry") {
    await ana.main.getByRole("article").getByText("Committed").waitFor();
    expect(await ana.main.innerText()).not.toContain("not applied");
  }
  await expect
    .poll(() => ana.page.getByRole("banner").locator(".badge").allInnerTexts())
    .toEqual(action === "retry" ? ["1 notice", "All committed"] : ["1 notice"]);
  await ana.saveScreenshot(`${action}-account`);
  await ana.page.reload();
  await ana.openOutbox();
  expect(await ana.findCard(number).allInnerTexts()).toEqual([
    expect.stringMatching(
      action === "retry" ? /Committed[^]*sent again by admin/ : /2 × Office[^]*dismissed by admin/,
    ),
  ]);
  expect((await ana.page.innerText("body")).includes("All committed")).toBe(action === "retry");
  await ana.saveScreenshot(`${action}-outbox`);
  await ana.pressButton("OK");
  await ana.main.getByText("All your work is committed.").waitFor();
  expect(await office.server.findRefusals({ businessKey: number })).toEqual([]);
});

test("a notice, a draft and a sign-out outlast a kill that sets localStorage back", async () => {
  await createAccount("Killed");
  await createProduct("Killed stock", 5);
  const ana = await openRepAtAccount("ana", "Killed");
  await ana.setOnline(false);
  const number = await ana.placeOrder({ "Killed stock": 2 });
  await commitInOffice((tx) => tx.delete(tx.resolve("/sales/stock/Killed stock")));
  await ana.setOnline(true);
  await ana.waitForTopBar("1 needs attention");
  const flushedItems = await ana.page.evaluate(() => Object.entries<string>(localStorage));
  const loseLaterItems = async () => {
    await ana.page.evaluate((items) => {
      localStorage.clear();
      items.forEach(([key, value]) => localStorage.setItem(key, value));
    }, flushedItems);
    await ana.page.reload();
  };
  await ana.page.getByLabel("New note").fill("Half a sentence");
  await resolveInOffice("dismiss", number, {});
  await expect
    .poll(() => ana.page.getByRole("banner").locator(".badge").allInnerTexts(), { timeout: 60_000 })
    .toEqual(["1 notice"]);

  await loseLaterItems();

  expect(await ana.page.getByLabel("New note").inputValue()).toBe("Half a sentence");
  await ana.openOutbox();
  expect(await ana.findCard(number).innerText()).toMatch(/dismissed by admin/);
  await ana.signOut();

  await loseLaterItems();

  await ana.page.getByLabel("Sign-in link or token").waitFor();
});

test("a kill that loses a sign-in does not select the former rep", async () => {
  const rep = await Rep.open(getSignInUrl("ana"));
  await rep.waitForTopBar("Online");
  const flushedItems = await rep.page.evaluate(() => Object.entries<string>(localStorage));
  const tab = await rep.context.newPage();
  await tab.goto(getSignInUrl("ben"));
  await tab.getByRole("banner").getByText("Online").waitFor();

  await tab.evaluate((items) => {
    [localStorage, sessionStorage].forEach((storage) => storage.clear());
    items.forEach(([key, value]) => localStorage.setItem(key, value));
  }, flushedItems);
  await tab.reload();

  await tab.getByLabel("Sign-in link or token").waitFor({ timeout: 30_000 });
});

test("a hold is announced before its verdict is stored", async () => {
  await createAccount("Early notice", 100);
  await createProduct("Sumac", 5);
  const ana = await openRepAtAccount("ana", "Early notice");
  await ana.setOnline(false);
  const number = await ana.placeOrder({ Sumac: 4 });
  await commitInOffice((tx) => tx.add(tx.resolve("/sales/accounts/Early notice"), "credit", -99));
  // Records the order of the writes to IndexedDB.
  await ana.page.evaluate(() => {
    const writes: string[] = [];
    Object.assign(globalThis, { writes });
    const put = Reflect.get(IDBObjectStore.prototype, "put");
    IDBObjectStore.prototype.put = function (value: { key?: string }, key) {
      writes.push(typeof key === "string" ? key : (value.key ?? ""));
      return put.call(this, value, key);
    };
  });

  await ana.setOnline(true);
  await ana.waitForTopBar("1 notice");

  const writes = await ana.page.evaluate(() => Reflect.get(globalThis, "writes") as string[]);
  expect(writes.flatMap((key) => /notices|verdict/.exec(key) ?? [])).toEqual([
    "notices",
    "verdict",
  ]);
  await ana.openOutbox();
  expect(await ana.findCard(number).innerText()).toMatch(/The order is on hold/);
});

test("products whose stock nodes are deleted go on backorder, in a retry and a new order", async () => {
  await createAccount("No stock");
  await createProduct("Quince", 5);
  await createProduct("Rhubarb", 5);
  const ana = await openRepAtAccount("ana", "No stock");
  await ana.setOnline(false);
  const businessKey = await ana.placeOrder({ Quince: 1, Rhubarb: 2 });
  await commitInOffice((tx) => {
    tx.delete(tx.resolve("/sales/stock/Quince"));
    tx.delete(tx.resolve("/sales/stock/Rhubarb"));
    tx.delete(tx.resolve("/sales/products/Rhubarb"));
  });
  await ana.setOnline(true);
  await ana.openOutbox();
  await ana.pressButton("Send again");
  // Each verdict names one deleted stock node.
  const isRetryRefused = async () =>
    (await office.server.findRefusals({ businessKey })).some(
      ({ transaction }) => transaction.operations[0]?.op === "resolve",
    );
  await expect.poll(isRetryRefused).toBe(true);
  await ana.pressButton("Send again");
  await ana.waitForTopBar("All committed");

  await ana.openAccount("No stock");
  await ana.placeOrder({ Quince: 3 });
  await expect.poll(() => ana.main.getByRole("article").getByText("Committed").count()).toBe(2);
  expect(await ana.main.getByRole("listitem").allInnerTexts()).toEqual([
    "3 × Quince Backorder",
    "1 × Quince Backorder",
    "2 × Rhubarb Backorder",
  ]);
});

test("half-entered work outlasts navigation and a reload", async () => {
  await createAccount("Drafts");
  await createProduct("Sorrel", 5);
  const ana = await openRepAtAccount("ana", "Drafts");
  await ana.page.getByLabel("New note").pressSequentially("Half a no");
  await ana.pressButton("Edit phone");
  await ana.page.getByLabel("Phone").press("End");
  await ana.page.keyboard.type(" ext");
  await ana.main.getByRole("link", { name: "New order" }).click();
  await ana.getQuantityField("Oat milk").pressSequentially("12");
  await ana.getQuantityField("Sorrel").pressSequentially("1");
  await ana.openAccount("Café Solstice");
  expect(await ana.page.getByLabel("New note").inputValue()).toBe("");
  await commitInOffice((tx) => tx.delete(tx.resolve("/sales/products/Sorrel")));
  await ana.page.reload();

  await ana.openAccount("Drafts");
  expect(await ana.page.getByLabel("New note").inputValue()).toBe("Half a no");
  expect(await ana.page.getByLabel("Phone").inputValue()).toBe("555-0100 ext");
  await ana.main.getByRole("link", { name: "Continue order" }).click();
  expect(await ana.getQuantityField("Oat milk").inputValue()).toBe("12");
  await ana.main.getByText("Sorrel is no longer sold").waitFor();
  await ana.pressButton("Remove from order");
  await ana.pressButton("Place order");
  await ana.main.getByText("12 × Oat milk").waitFor();
  await ana.main.getByRole("link", { name: "New order" }).click();
  expect(await ana.getQuantityField("Oat milk").inputValue()).toBe("");
});

test("a search ignores accents, and the order form of a large catalog fits 360 pixels", async () => {
  const longTitle = "Crème fraîche from the Donaudampfschifffahrtsgesellschaftskapitän's farm";
  await createAccount("Café Zoë");
  await createProduct(longTitle, 5);
  const products = await office.transact((tx) =>
    Array.from({ length: 400 }, (_, index) =>
      tx.insert(tx.resolve("/sales/products"), `Z-${index}`, {
        title: `Zest ${1000 + index}`,
        price: 12345,
      }),
    ),
  );
  await office.sync({ timeoutMillis: Infinity });
  onTestFinished(() => commitInOffice((tx) => products.result.forEach((id) => tx.delete(id))));
  const ana = await Rep.open(getSignInUrl("ana"));
  const { page } = ana;
  await page.setViewportSize({ width: 360, height: 780 });
  await page.getByLabel("Search accounts").fill("zoe CAFE");
  await expect.poll(() => page.getByRole("navigation").getByRole("link").count()).toBe(1);
  await ana.openAccount("Café Zoë");
  await ana.main.getByRole("link", { name: "New order" }).click();
  const rows = page.getByRole("region", { name: "Products" }).getByRole("article");
  await expect.poll(() => rows.count()).toBe(30);
  await ana.pressButton("Show more");
  await expect.poll(() => rows.count()).toBe(60);

  await page.getByLabel("Search products").pressSequentially("z-399");
  await ana.getQuantityField("Zest 1399").pressSequentially("9999");
  await page.getByLabel("Search products").fill("creme fraiche");
  await ana.getQuantityField(longTitle).pressSequentially("2");
  expect(await rows.count()).toBe(1);
  expect(await ana.getQuantityField("Zest 1399").inputValue()).toBe("9999");
  await ana.saveScreenshot("search");
  const clipped = await ana.main.evaluate((main) =>
    [main, ...main.querySelectorAll("*")]
      .filter((each) => each.scrollWidth > each.clientWidth + 1 && each.clientWidth > 0)
      .map((each) => `${each.tagName} ${each.textContent}`),
  );
  expect(clipped).toEqual([]);

  await ana.pressButton("Place order");
  await ana.waitForTopBar("All committed");
  const orders = page.getByRole("region", { name: "Orders" });
  await expect.poll(() => orders.innerText()).toMatch(/2 × Crème.*9999 × Zest 1399/s);
});

test("the second tap on New order does not cancel it", async () => {
  const ana = await openRepAtAccount("ana", "Café Solstice");
  const heading = ana.main.getByRole("heading", { name: "New order" });
  await ana.tapRepeatedly(ana.main.getByRole("link", { name: "New order" }), heading);
  expect(await ana.page.evaluate(() => location.hash)).toMatch(/order$/);
});

test("further taps on Place order do not save a draft note", async () => {
  await createAccount("Second tap");
  const ana = await openRepAtAccount("ana", "Second tap");
  await ana.page.setViewportSize({ width: 375, height: 667 });
  await ana.page.getByLabel("New note").fill("Unfinished");
  await ana.enterOrder({ "Bread flour": 1 });
  await ana.page.evaluate(() =>
    document.addEventListener("click", () => (document.title += " click")),
  );
  const note = ana.page.getByLabel("New note");
  await ana.tapRepeatedly(ana.page.getByRole("button", { name: "Place order" }), note, 4);
  // Fonts decide which control is below the further taps, so none may receive them.
  expect((await ana.page.title()).match(/click/g)).toHaveLength(1);
  await ana.waitForTopBar("All committed");
  expect(await note.inputValue()).toBe("Unfinished");
  expect(await ana.main.getByRole("article").count()).toBe(1);
});

test("the second tap on Show more adds no product", async () => {
  const paths = Array.from({ length: 35 }, (_, index) => `/sales/products/Yam ${index}` as const);
  await commitInOffice((tx) =>
    paths.forEach((_, index) => tx.insert(tx.resolve("/sales/products"), `Yam ${index}`)),
  );
  onTestFinished(() =>
    commitInOffice((tx) => paths.forEach((path) => tx.delete(tx.resolve(path)))),
  );
  const ana = await openRepAtAccount("ana", "Café Solstice");
  await ana.page.setViewportSize({ width: 1024, height: 768 });
  await ana.enterOrder({});
  await ana.tapRepeatedly(ana.main.getByText("Show more"), ana.main.getByRole("article").nth(30));
  expect(await ana.main.locator(".order-total strong").innerText()).toBe("$0.00");
  expect(await ana.page.getByRole("button", { name: "Place order" }).isDisabled()).toBe(true);
});

/** Returns a rep whose order of 4 × `title` is refused, because the account `title` is deleted. */
async function refuseOrder(title: string) {
  await createAccount(title);
  await createProduct(title, 1);
  const account = office.read((reader) => reader.getNode(`/sales/accounts/${title}`).id);
  const ana = await openRepAtAccount("ana", title);
  await ana.setOnline(false);
  const number = await ana.placeOrder({ [title]: 4 });
  await commitInOffice((tx) => tx.delete(account));
  await ana.setOnline(true);
  await ana.waitForTopBar("1 needs attention");
  await ana.openOutbox();
  onTestFinished(() => commitInOffice((tx) => tx.delete(tx.resolve(`/sales/products/${title}`))));
  return { ana, account, number };
}

test("the notice of a redirected order names its account, hold and backorder", async () => {
  await createAccount("Low credit", 5);
  const { ana, account, number } = await refuseOrder("Redirected");
  await resolveInOffice("retry", number, {
    redirects: { [account]: "/sales/accounts/Low credit" },
  });
  await expect
    .poll(() => ana.findCard(number).innerText())
    .toMatch(/for Low credit\s+Committed[^]*Redirected is on backorder[^]*on hold/);
});

test("a retry that skips every operation is not shown as committed", async () => {
  const { ana, number } = await refuseOrder("Skipped");
  await resolveInOffice("retry", number, { skip: [0, 1, 2, 3, 4, 5] });
  await ana.findCard(number).getByText("It is in none of your accounts").waitFor();
  expect(await ana.page.innerText("body")).not.toMatch(/Committed|All committed/);
});

test("a redirected edit is not shown as committed for its closed account", async () => {
  await createAccount("Edit source");
  await commitInOffice((tx) => tx.insert(tx.resolve("/sales/accounts"), "Edit target"));
  const getId = (name: string) =>
    office.read((reader) => reader.getNode(`/sales/accounts/${name}`).id);
  const source = getId("Edit source");
  const ana = await openRepAtAccount("ana", "Edit source");
  await ana.setOnline(false);
  await ana.editPhone("555-0111");
  await commitInOffice((tx) => tx.delete(source));
  await ana.setOnline(true);
  await ana.waitForTopBar("1 needs attention");
  const refusals = (await office.server.findRefusals({ author: "ana" })).filter(({ transaction }) =>
    transaction.operations.some((operation) => operation.op === "set" && operation.node === source),
  );
  for (const { transaction } of refusals) {
    const setPhone = (tx: TransactionBuilder) =>
      tx.set(tx.resolve("/sales/accounts/Edit target"), "phone", "555-0111");
    await office.retry(transaction.id, { replacements: new Map([[0, setPhone]]) }, refusals);
  }
  await office.sync({ timeoutMillis: Infinity });
  await ana.openOutbox();
  await expect
    .poll(() => ana.main.innerText())
    .toMatch(/Resolved by office[^]*does not have that value/);
});

test("work has one card after a reload between its notice and its removal", async () => {
  const { ana, number } = await refuseOrder("Interrupted");
  const [refusal] = await office.server.findRefusals({ businessKey: number });
  const work = { title: `Order ${number}`, content: "" };
  const notices = [{ transactionId: refusal?.transaction.id, work, state: "committed", text: "" }];
  await ana.page.evaluate(
    (json) => localStorage.setItem("state/ana/notices", json),
    JSON.stringify(notices),
  );
  await ana.page.reload();
  await ana.waitForTopBar("1 needs attention");
  expect(await ana.findCard(number).count()).toBe(1);
});

test("a refused edit whose value has been downloaded is not called unapplied", async () => {
  await createAccount("Same value");
  const setPhone = (phone: string) =>
    commitInOffice((tx) => tx.set(tx.resolve("/sales/accounts/Same value"), "phone", phone));
  const ana = await openRepAtAccount("ana", "Same value");
  await ana.setOnline(false);
  await ana.editPhone("555-0111");
  await setPhone("555-0222");
  await ana.setOnline(true);
  await ana.main.getByText("555-0222").waitFor();
  await ana.main.getByText("was not applied").waitFor();
  // The device sees the same state if it downloads the office's retry before its resolution.
  await setPhone("555-0111");
  await ana.main.getByText("555-0111").waitFor();
  expect(await ana.main.locator(".notice").innerText()).toContain("the account now has its value");
});

test("sending the second edit of a field again removes the card of the first", async () => {
  await createAccount("Two edits");
  const ana = await openRepAtAccount("ana", "Two edits");
  await ana.setOnline(false);
  await ana.editPhone("first");
  await ana.editPhone("second");
  await commitInOffice((tx) => tx.set(tx.resolve("/sales/accounts/Two edits"), "phone", "0222"));
  await ana.setOnline(true);
  await ana.openOutbox();
  await ana.findCard("second").getByText("It is now “0222”").waitFor();
  await ana.findCard("second").getByRole("button", { name: "Send again" }).click();
  await ana.waitForTopBar("All committed");
  await ana.openAccount("Two edits");
  await ana.main.getByText("second").waitFor();
});

test("a draft outlasts its account, and reports a changed price", async () => {
  await createAccount("Orphaned");
  await createProduct("Anise", 5);
  const ana = await openRepAtAccount("ana", "Orphaned");
  await ana.enterOrder({ Anise: 3 });
  await commitInOffice((tx) => {
    tx.delete(tx.resolve("/sales/accounts/Orphaned"));
    tx.set(tx.resolve("/sales/products/Anise"), "price", 12);
  });
  await ana.waitForTopBar("1 needs attention");
  await ana.openOutbox();
  expect(await ana.main.innerText()).toMatch(/Draft order for Orphaned[^]*3 × Anise/);
  await ana.main.getByLabel("Account").selectOption("Café Solstice");
  await ana.pressButton("Continue");
  expect(await ana.getQuantityField("Anise").inputValue()).toBe("3");
  await ana.main.getByText("The price of Anise has changed from $10.00 to $12.00.").waitFor();
  await ana.waitForTopBar("All committed");
});

test.for([
  { name: "Place order", release: "0.3.0" },
  { name: "Save note", release: "0.3.0" },
  { name: "Place order", release: "0.2.0" },
  { name: "Save note", release: "0.2.0" },
])("two tabs save one draft once: $name, draft of $release", async ({ name, release }) => {
  const title = `Tabs ${name} ${release}`;
  await createAccount(title);
  const ana = await openRepAtAccount("ana", title);
  await ana.setOnline(false);
  await (name === "Save note"
    ? ana.page.getByLabel("New note").fill("Once")
    : ana.enterOrder({ "Bread flour": 1 }));
  if (release === "0.2.0") {
    await ana.page.evaluate(() =>
      Object.keys(localStorage)
        .filter((key) => key.includes("/draft-metadata/"))
        .forEach((key) => localStorage.removeItem(key)),
    );
    await ana.page.reload();
  }
  const tab = await ana.context.newPage();
  await tab.goto(ana.page.url());
  // One message makes both tabs click, before either has saved.
  for (const page of [ana.page, tab]) {
    await page.getByRole("button", { name }).evaluate((button: HTMLElement) => {
      new BroadcastChannel("click").onmessage = () => button.click();
    });
  }
  await tab.evaluate(() => new BroadcastChannel("click").postMessage(""));
  for (const page of [ana.page, tab]) {
    await page.getByRole("banner").getByText("saved on tablet").waitFor();
  }
  await ana.openAccount(title);
  await ana.setOnline(true);
  await ana.waitForTopBar("All committed");
  expect(await ana.main.getByRole("article").count()).toBe(1);
});

test("many changed prices do not cover the order form", async () => {
  const titles = Array.from({ length: 8 }, (_, index) => `Allspice ${index}`);
  const updateProducts = (update: (tx: TransactionBuilder, product: NodeId) => void) =>
    commitInOffice((tx) =>
      titles.forEach((title) => update(tx, tx.resolve(`/sales/products/${title}`))),
    );
  for (const title of titles) {
    await createProduct(title, 5);
  }
  onTestFinished(() => updateProducts((tx, product) => tx.delete(product)));
  const ana = await openRepAtAccount("ana", "Café Solstice");
  await ana.page.setViewportSize({ width: 375, height: 667 });
  await ana.enterOrder(Object.fromEntries(titles.map((title) => [title, 1])));
  await updateProducts((tx, product) => tx.set(product, "price", 12));
  await expect.poll(() => ana.main.getByText("from $10.00 to $12.00").count()).toBe(8);
  await ana.saveScreenshot("prices");
  const total = ana.main.locator(".order-total");
  expect((await total.boundingBox())?.height).toBeLessThan(667 / 2);
  expect(await total.innerText()).toContain("8 prices have changed");
});

test("searches ignore apostrophes", async () => {
  for (const title of ["O'Brien's Pub", "Joe’s Diner", "Al´s Bar", "Salt Shack"]) {
    await createAccount(title);
  }
  await createProduct("Baker's yeast", 5);
  onTestFinished(() =>
    commitInOffice((tx) => tx.delete(tx.resolve("/sales/products/Baker's yeast"))),
  );
  const ana = await openRepAtAccount("ana", "O'Brien's Pub");
  for (const [search, expectedTitle] of [
    ["o’brien", "O'Brien's Pub"],
    ["obriens", "O'Brien's Pub"],
    ["joes", "Joe’s Diner"],
    ["Al's ba", "Al´s Bar"],
  ] as const) {
    await ana.page.getByLabel("Search accounts").fill(search);
    await expect
      .poll(() => ana.page.locator("nav strong").allInnerTexts())
      .toEqual([expectedTitle]);
  }
  await ana.page.getByLabel("Search accounts").fill("Salt's");
  await ana.page.getByText("No account was found.").waitFor();

  await ana.enterOrder({});
  await ana.page.getByLabel("Search products").fill("bakers yeast");
  await expect
    .poll(() => ana.main.locator(".products strong").allInnerTexts())
    .toEqual(["Baker's yeast"]);
});

test.for([true, false])("a truncated link keeps the token (online: %s)", async (isOnline) => {
  const ana = await openRepAtAccount("ana", "Café Solstice");
  await ana.setOnline(isOnline);
  const messages: string[] = [];
  ana.page.on("dialog", (dialog) => {
    messages.push(dialog.message());
    void dialog.dismiss();
  });
  await ana.page.goto(getSignInUrl("ana").slice(0, -8));
  await expect.poll(() => messages.join()).toContain("link is incomplete");
  const token = await ana.page.evaluate(() => localStorage.getItem("token/ana"));
  expect(token).toBe(getSignInUrl("ana").split("#token=")[1]);
});

test("a damaged entry is reported, and can only be discarded", async () => {
  await createAccount("Damage");
  const ana = await openRepAtAccount("ana", "Damage");
  await ana.setOnline(false);
  await ana.addNote("To be damaged");
  await ana.addNote("Intact");
  await ana.corruptEntry("ana", 1);
  await ana.page.reload();
  await ana.setOnline(true);
  await ana.main
    .getByRole("article")
    .filter({ hasText: "Intact" })
    .getByText("Committed")
    .waitFor();
  await ana.openOutbox();
  expect(await ana.main.innerText()).toMatch(/Damaged entry[^]*may be lost/);
  expect(await ana.main.getByRole("button").allInnerTexts()).toEqual(["Discard"]);
  await ana.pressButton("Discard");
  await ana.waitForTopBar("All committed");
});

test("a note above a proxy's size limit stays readable, and cannot be sent again", async () => {
  const ana = await openRepAtAccount("ana", "Café Solstice");
  await ana.page.addInitScript(() => {
    const originalFetch = window.fetch.bind(window);
    window.fetch = async (url, init) =>
      init?.body instanceof Uint8Array && init.body.length > 10_000
        ? new Response("", { status: 413 })
        : originalFetch(url, init);
  });
  await ana.page.reload();
  await ana.page.getByLabel("New note").fill(`Oversized ${randomBytes(20_000).toString("hex")}`);
  await ana.pressButton("Save note");
  await ana.waitForTopBar("1 needs attention");
  await ana.openOutbox();
  expect(await ana.main.innerText()).toMatch(/Oversized[^]*too large to send/);
  expect(await ana.main.getByRole("button").allInnerTexts()).toEqual(["Discard"]);
});

test("a revoked rep is told so, and sees the work that was not applied", async () => {
  const token = await issueToken(demo.cluster, "revoked", "--write", "/sales");
  const rep = await Rep.open(`${demo.cluster.urls[0]}/app/#token=${token}`);
  await rep.openAccount("Café Solstice");
  await rep.setOnline(false);
  await rep.addNote("Before the revocation");
  await runCommand("devices", "revoke", "revoked", "--cluster", demo.cluster.directory);
  await rep.context.setOffline(false);
  await rep.page.getByRole("alert").filter({ hasText: "revoked" }).waitFor();
  await rep.openOutbox();
  await rep.findCard("Before the revocation").getByText("did not accept this").waitFor();
  await expect.poll(() => rep.page.locator("nav a").count()).toBe(0);
});

test("an order that full storage rejects stays a draft, and is placed once there is space", async () => {
  await createAccount("Full storage");
  const ana = await openRepAtAccount("ana", "Full storage");
  await ana.enterOrder({ "Bread flour": 2 });
  await ana.setOnline(false);
  // Chromium caches the free space, so a lower quota would not reject a small write.
  const originalPut = await ana.page.evaluateHandle(() => {
    const descriptors = Object.getOwnPropertyDescriptors(IDBObjectStore.prototype);
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("", "QuotaExceededError");
    };
    return descriptors.put;
  });
  await ana.pressButton("Place order");
  await ana.main.getByText("Nothing was saved").waitFor();
  expect(await ana.getQuantityField("Bread flour").inputValue()).toBe("2");
  await originalPut.evaluate(
    (put) => void Object.defineProperty(IDBObjectStore.prototype, "put", put),
  );
  await ana.pressButton("Place order");
  await ana.setOnline(true);
  await ana.main.getByRole("article").getByText("Committed").waitFor();
  expect(await ana.main.getByRole("listitem").allInnerTexts()).toEqual(["2 × Bread flour"]);
});

test("places a draft that release 0.2.0 stored", async () => {
  await createAccount("Old draft");
  await createProduct("Basil", 5);
  const ana = await openRepAtAccount("ana", "Old draft");
  const entry = office.read((reader) => ({
    key: `state/ana/draft/${reader.getNode("/sales/accounts/Old draft").id}/order`,
    draft: { [reader.getNode("/sales/products/Basil").id]: { title: "Basil", text: "2" } },
  }));
  await ana.page.evaluate(
    ({ key, draft }) => localStorage.setItem(key, JSON.stringify(draft)),
    entry,
  );
  await ana.page.reload();
  await ana.main.getByRole("link", { name: "Continue order" }).click();
  await ana.pressButton("Place order");
  await ana.main.getByRole("article").getByText("Committed").waitFor();
  expect(await ana.main.getByRole("listitem").allInnerTexts()).toEqual(["2 × Basil"]);
});

test("Sign out asks first", async () => {
  const ana = await openRepAtAccount("ana", "Café Solstice");
  await ana.setOnline(false);
  await ana.addNote("Not sent yet");
  const questions: string[] = [];
  ana.page.once("dialog", (dialog) => {
    questions.push(dialog.message());
    void dialog.dismiss();
  });
  await ana.pressButton("Sign out");
  expect(questions).toEqual([expect.stringMatching(/accounts are removed[^]*1 saved/)]);
  await ana.page.reload();
  await ana.openAccount("Café Solstice");
});

test("Sign out removes every rep's token and accounts, in every tab", async () => {
  const rep = await openRepAtAccount("ana", "Café Solstice");
  const anaTab = await rep.context.newPage();
  await anaTab.goto(rep.page.url());
  await anaTab.getByRole("heading", { name: "Café Solstice" }).waitFor();
  await rep.page.bringToFront();
  await rep.page.goto(getSignInUrl("ben"));
  await rep.waitForTopBar("ben");
  await rep.signOut();

  expect(await rep.page.evaluate(() => JSON.stringify(localStorage))).not.toContain("eyJ");
  await anaTab.getByLabel("Sign-in link or token").waitFor();
  await rep.context.setOffline(true);
  await rep.page.getByLabel("Sign-in link or token").fill(getSignInUrl("ana"));
  await rep.pressButton("Sign in");
  await rep.main.getByText("No accounts yet").waitFor();
});

test("the storage events of a sign-out in another tab start one reload", async () => {
  const rep = await openRepAtAccount("ana", "Café Solstice");

  const reloadCount = await rep.page.evaluate(() => {
    let count = 0;
    const { navigation } = window as unknown as { navigation: EventTarget };
    navigation.addEventListener("navigate", (event) => {
      count++;
      event.preventDefault();
    });
    localStorage.clear();
    dispatchEvent(new StorageEvent("storage"));
    dispatchEvent(new StorageEvent("storage"));
    return count;
  });

  expect(reloadCount).toBe(1);
});

test("the next start completes an interrupted sign-out", async () => {
  const rep = await openRepAtAccount("ana", "Café Solstice");
  await rep.setOnline(false);
  // The sign-out stops when it opens the store to erase the replica.
  await rep.page.evaluate(() => {
    navigator.locks.request = () => new Promise<never>(() => undefined);
  });
  rep.page.once("dialog", (dialog) => void dialog.accept());
  await rep.pressButton("Sign out");
  await expect
    .poll(() => rep.page.evaluate(() => JSON.stringify(localStorage)))
    .not.toContain("eyJ");

  await rep.page.reload();

  await rep.page.getByLabel("Sign-in link or token").fill(getSignInUrl("ana"));
  await rep.pressButton("Sign in");
  await rep.main
    .getByText(/No accounts yet|Café Solstice/)
    .first()
    .waitFor();
  expect(await rep.main.innerText()).not.toContain("Café Solstice");
});

test("in WebKit, a rep works offline through a reload, syncs, and repairs a conflict", async () => {
  await createAccount("WebKit");
  const [url = "", token] = getSignInUrl("ben").split("/app/");
  const proxy = await NodeProxy.start(url);
  const browser = await WebKit.launch();
  const waitForText = (text: string) => browser.waitForElement(`//body[contains(., "${text}")]`);
  await browser.openUrl(`${proxy.url}/app/${token}`);
  await browser.clickElement('//nav/a[strong="WebKit"]');
  await browser.runScript("return navigator.serviceWorker.ready.then(() => null)");
  proxy.setState("offline");

  await browser.clickElement('//main[.//h1="WebKit"]//button[@aria-label="Edit phone"]');
  await browser.pressKeys("//form//input", " ext. 4");
  await browser.clickElement('//button[.="Save"]');
  await waitForText("1 saved on tablet");
  await browser.clickElement('//a[.="New order"]');
  await browser.pressKeys('//input[@aria-label="Quantity of Bread flour"]', "2.5");
  await waitForText("must be a whole number");
  const [backspace, enter] = ["\uE003", "\uE007"];
  await browser.pressKeys("//input[@aria-invalid='true']", `${backspace}${backspace}${enter}4`);
  await browser.clickElement('//button[.="Place order"]');
  await waitForText("2 saved on tablet");
  await browser.reloadPage();
  await waitForText("24 × Bread flour");
  await waitForText("Offline");

  await commitInOffice((tx) => tx.set(tx.resolve("/sales/accounts/WebKit"), "phone", "555-0222"));
  proxy.setState("online");
  await browser.clickElement('//header/a[contains(., "1 needs attention")]');
  await waitForText("It is now “555-0222”");
  await browser.saveScreenshot("outbox");
  await browser.clickElement('//button[.="Send again"]');
  await waitForText("All your work is committed.");
  await office.sync({ timeoutMillis: Infinity });
  const account = office.read((reader) => reader.getNode("/sales/accounts/WebKit"));
  expect(account.getText("phone")).toBe("555-0100 ext. 4");
  expect(account.getDecimal("revenue")?.compare("513.6")).toBe(0);
});

test("fields of an unexpected type stop no upload, and give no price", async () => {
  await createAccount("Types");
  await createProduct("Typed yeast", 5);
  await commitInOffice((tx) => {
    tx.set(tx.resolve("/sales/accounts/Types"), "phone", 5550199);
    tx.insert(tx.resolve("/sales/accounts"), "Text revenue", { revenue: "100" });
    tx.set(tx.resolve("/sales/products/Typed yeast"), "price", "10");
  });
  const rep = await openRepAtAccount("ben", "Types");
  await rep.main.getByText("5550199").waitFor();

  await rep.placeOrder({ "Bread flour": 1 });
  await rep.waitForTopBar("All committed");

  await rep.main.getByRole("link", { name: "New order" }).click();
  await rep.page.getByLabel("Search products").fill("Typed yeast");
  await rep.getQuantityField("Typed yeast").fill("1");
  await rep.pressButton("Place order");
  await rep.main.getByText("Nothing was saved: the price of Typed yeast is not a number").waitFor();
});

test("a refused edit does not attribute a later value to the change that refused it", async () => {
  await createAccount("Replaced");
  const setPhone = (phone: string) =>
    commitInOffice((tx) => tx.set(tx.resolve("/sales/accounts/Replaced"), "phone", phone));
  const ana = await openRepAtAccount("ana", "Replaced");
  await ana.setOnline(false);
  await ana.editPhone("mine");
  await setPhone("0222");
  await ana.setOnline(true);
  await ana.openOutbox();
  await ana.findCard("mine").getByText("It is now “0222”").waitFor();
  await setPhone("0333");
  await ana.findCard("mine").getByText("It is now “0333”").waitFor();
  expect(await ana.findCard("mine").innerText()).toContain("“0222”, has been replaced since");
});

test("the notice of a redirected edit names its new account", async () => {
  await createAccount("Old phone");
  await createAccount("New phone");
  const account = office.read((reader) => reader.getNode("/sales/accounts/Old phone").id);
  const ana = await openRepAtAccount("ana", "Old phone");
  await ana.setOnline(false);
  await ana.editPhone("0777");
  await commitInOffice((tx) => tx.delete(account));
  await ana.setOnline(true);
  await ana.waitForTopBar("1 needs attention");
  await ana.openOutbox();
  const refusals = await office.server.findRefusals({ author: "ana" });
  const target = office.read((reader) => reader.getNode("/sales/accounts/New phone").id);
  for (const { transaction } of refusals.slice(-1)) {
    await office.retry(transaction.id, { redirects: new Map([[account, target]]) }, refusals);
  }
  await office.sync({ timeoutMillis: Infinity });
  await ana.findCard("0777").getByText("This was sent again").waitFor();
  await expect.poll(() => ana.findCard("0777").innerText()).toMatch(/for New phone\s+Committed/);

  await ana.openAccount("New phone");
  await ana.editPhone("0888");
  await ana.openOutbox();
  await ana.findCard("0888").waitFor({ state: "detached" });
  expect(await ana.findCard("0777").innerText()).toMatch(/for New phone\s+Committed/);
});

test("an order can be redirected again after its second account was closed", async () => {
  await createAccount("Second choice");
  await createAccount("Third choice");
  const { ana, number } = await refuseOrder("First choice");
  const sendTo = async (title: string) => {
    await ana.findCard(number).getByRole("combobox").selectOption({ label: title });
    await ana.findCard(number).getByRole("button", { name: "Send again" }).click();
  };
  await ana.setOnline(false);
  await sendTo("Second choice");
  await commitInOffice((tx) => tx.delete(tx.resolve("/sales/accounts/Second choice")));
  await ana.setOnline(true);
  await sendTo("Third choice");
  await ana.openAccount("Third choice");
  await expect
    .poll(async () => {
      await office.sync();
      return office.read((reader) =>
        reader.findNode(`/sales/accounts/Third choice/orders/${number}`),
      );
    })
    .toBeDefined();
});

test("an order of a merged account names the removed stock record as its cause", async () => {
  await createAccount("Merged away");
  await createAccount("Merge survivor");
  await createProduct("Unstocked", 9);
  onTestFinished(() => commitInOffice((tx) => tx.delete(tx.resolve("/sales/products/Unstocked"))));
  const ana = await openRepAtAccount("ana", "Merged away");
  await ana.setOnline(false);
  const number = await ana.placeOrder({ Unstocked: 1 });
  await commitInOffice((tx) => {
    tx.merge(
      tx.resolve("/sales/accounts/Merged away"),
      tx.resolve("/sales/accounts/Merge survivor"),
    );
    tx.set(tx.resolve("/sales/products/Unstocked"), "stock", null);
    tx.delete(tx.resolve("/sales/stock/Unstocked"));
  });
  await ana.setOnline(true);
  await ana.waitForTopBar("1 needs attention");
  await ana.openOutbox();
  await expect.poll(() => ana.findCard(number).innerText()).toContain("stock record was removed");
});

test.for([
  { cause: "account", isRepointed: true },
  { cause: "account", isRepointed: false },
  { cause: "stock", isRepointed: true },
  { cause: "stock", isRepointed: false },
])(
  "a retry after a deleted $cause takes merged stock (repointed: $isRepointed)",
  async ({ cause, isRepointed }) => {
    const title = `Merged stock ${cause} ${isRepointed}`;
    const [other, merged, survivor] = [`${title} A`, `${title} B`, `${title} C`];
    await createAccount(title);
    for (const product of [merged, other]) {
      await createProduct(product, 100);
      onTestFinished(() =>
        commitInOffice((tx) => tx.delete(tx.resolve(`/sales/products/${product}`))),
      );
    }
    const ana = await openRepAtAccount("ana", title);
    await ana.setOnline(false);
    const number = await ana.placeOrder({ [merged]: 5, [other]: 1 });
    await commitInOffice((tx) => {
      const stock = tx.insert(tx.resolve("/sales/stock"), survivor, { available: 100 });
      if (isRepointed) {
        tx.set(tx.resolve(`/sales/products/${merged}`), "stock", createLiveReference(stock));
      }
      tx.merge(tx.resolve(`/sales/stock/${merged}`), stock);
      tx.delete(
        tx.resolve(cause === "stock" ? `/sales/stock/${other}` : `/sales/accounts/${title}`),
      );
      tx.insert(tx.resolve("/sales/accounts"), survivor, { credit: 100 });
    });

    await ana.setOnline(true);
    await ana.openOutbox();
    if (cause === "account") {
      await ana.findCard(number).getByRole("combobox").selectOption({ label: survivor });
    }
    await ana.pressButton("Send again");
    await ana.waitForTopBar("All committed");

    await office.sync({ timeoutMillis: Infinity });
    const stock = office.read((reader) => reader.getNode(`/sales/stock/${survivor}`));
    expect(stock.getDecimal("available")?.toString()).toBe("95");
  },
);

test("a product without a price cannot be ordered", async () => {
  await createAccount("No price");
  await commitInOffice((tx) => tx.insert(tx.resolve("/sales/products"), "Unpriced"));
  onTestFinished(() => commitInOffice((tx) => tx.delete(tx.resolve("/sales/products/Unpriced"))));
  const ana = await openRepAtAccount("ana", "No price");

  await ana.main.getByRole("link", { name: "New order" }).click();
  await ana.page.getByLabel("Search products").fill("Unpriced");
  await ana.getQuantityField("Unpriced").fill("1");
  await ana.pressButton("Place order");

  await expect.poll(() => ana.main.innerText()).toMatch(/Nothing was saved|1 × Unpriced/);
  expect(await ana.main.innerText()).toContain("the price of Unpriced is not a number");
});

test("a removed product blocks the order until the rep removes its line", async () => {
  await createAccount("Shortened");
  await createProduct("Acerola", 5);
  const ana = await openRepAtAccount("ana", "Shortened");
  await ana.page.setViewportSize({ width: 375, height: 667 });
  await ana.enterOrder({ Acerola: 1, "Oat milk": 2 });

  await commitInOffice((tx) => tx.delete(tx.resolve("/sales/products/Acerola")));

  await ana.main.getByText("Acerola is no longer sold").waitFor();
  expect(await ana.page.getByRole("button", { name: "Place order" }).isDisabled()).toBe(true);
  expect(await ana.main.locator(".order-total").innerText()).toContain("Acerola is no longer sold");
  await ana.saveScreenshot("removed-product");
  await ana.pressButton("Remove from order");
  await ana.pressButton("Place order");
  await ana.main.getByText("2 × Oat milk").waitFor();
});

test("an editor that is saved without a change saves no transaction", async () => {
  await createAccount("Untouched");
  const ana = await openRepAtAccount("ana", "Untouched");
  await ana.setOnline(false);

  await ana.pressButton("Edit phone");
  await ana.pressButton("Save");

  await ana.page.getByRole("button", { name: "Edit phone" }).waitFor();
  expect(await ana.page.getByRole("banner").innerText()).toContain("All committed");
});

test("a refused edit names its deleted or merged account", async () => {
  for (const title of ["Deleted inn", "Merged inn", "Surviving inn"]) {
    await createAccount(title);
  }
  const ana = await openRepAtAccount("ana", "Deleted inn");
  await ana.setOnline(false);
  await ana.editPhone("0101");
  await ana.openAccount("Merged inn");
  await ana.editPhone("0202");
  await commitInOffice((tx) => {
    tx.delete(tx.resolve("/sales/accounts/Deleted inn"));
    tx.merge(tx.resolve("/sales/accounts/Merged inn"), tx.resolve("/sales/accounts/Surviving inn"));
  });

  await ana.setOnline(true);
  await ana.waitForTopBar("2 need attention");
  await ana.openOutbox();

  await expect.poll(() => ana.page.locator("nav").innerText()).not.toContain("Merged inn");
  await expect.poll(() => ana.findCard("0101").innerText()).toContain("was closed");
  expect(await ana.findCard("0101").innerText()).toContain("for Deleted inn");
  expect(await ana.findCard("0202").innerText()).toMatch(/for Merged inn[^]*merged into another/);
});

test("a page opens at its top", async () => {
  await createAccount("Scrolled");
  const ana = await openRepAtAccount("ana", "Scrolled");
  await ana.page.setViewportSize({ width: 375, height: 500 });
  await ana.enterOrder({ "Vanilla pods": 1 });
  expect(await ana.main.evaluate((main) => main.scrollTop)).toBeGreaterThan(0);

  await ana.pressButton("Place order");

  await ana.main.getByText("1 × Vanilla pods").waitFor();
  expect(await ana.main.evaluate((main) => main.scrollTop)).toBe(0);
});

test("a phone's account list shows the rep's name and a rejected sign-in", async () => {
  const ana = await Rep.open(getSignInUrl("ana").slice(0, -8));
  await ana.page.setViewportSize({ width: 360, height: 780 });

  await ana.waitForTopBar("Not syncing");

  expect(await ana.page.innerText("body")).toMatch(/\bana\b[^]*Your sign-in is invalid/);
});

test("the monthly total follows an order that is only saved on the tablet", async () => {
  await createAccount("Monthly Diner");
  await createProduct("Monthly beans", 100);
  const rep = await openRepAtAccount("ana", "Monthly Diner");
  await rep.setOnline(false);
  const readTotal = async () =>
    (await rep.page.getByText("This month:").innerText())
      .replaceAll(/[,.]/g, "")
      .match(/\d+/g)
      ?.map(Number);
  const [cents = NaN, count = NaN] = (await readTotal()) ?? [];
  await rep.placeOrder({ "Monthly beans": 3 });
  await expect.poll(readTotal).toEqual([cents + 3000, count + 1]);
});

test("the monthly total follows the tablet's calendar", async () => {
  await createAccount("Portland Diner");
  await createProduct("Portland beans", 100);
  const rep = await openRepAtAccount("ana", "Portland Diner");
  await rep.setOnline(false);
  const devTools = await rep.context.newCDPSession(rep.page);
  await devTools.send("Emulation.setTimezoneOverride", { timezoneId: "America/Los_Angeles" });
  await rep.page.clock.install({ time: "2020-01-31T15:00:00-08:00" });
  await rep.page.reload();

  await rep.placeOrder({ "Portland beans": 1 });
  await rep.page.clock.fastForward("01:30:00");
  await rep.placeOrder({ "Portland beans": 2 });
  await rep.page.getByText("This month: $30.00 in 2 orders").waitFor();

  await rep.page.clock.fastForward("08:00:00");
  await rep.page.getByText("This month: $0.00 in 0 orders").waitFor();
});

test("a refused photo is on its card, and its discard promises no secrecy", async () => {
  const title = "Fotoatelier-Donaudampfschifffahrtsgesellschaftskapitänswitwe & Söhne Limited";
  await createAccount(title);
  const rep = await openRepAtAccount("ana", title);
  await rep.setOnline(false);
  await rep.takePhoto();
  await rep.waitForTopBar("1 photo to send");
  await commitInOffice((tx) => tx.delete(tx.resolve(`/sales/accounts/${title}`)));
  await rep.setOnline(true);
  await rep.waitForTopBar("1 needs attention");
  await rep.openOutbox();

  await rep.findCard(title).getByAltText("Photo of the visit").waitFor();
  await rep.saveScreenshot("refused-photo");
  const questions: string[] = [];
  rep.page.once("dialog", (dialog) => {
    questions.push(dialog.message());
    void dialog.accept();
  });
  await rep.pressButton("Discard");
  await rep.waitForTopBar("All committed");
  expect(questions.join()).toContain("The office keeps what it has received");
});

test("a photo that cannot be downloaded blames the network only offline", async () => {
  await createAccount("Gallery Diner");
  await commitInOffice((tx) => {
    const notes = tx.ensure(tx.resolve("/sales/accounts/Gallery Diner"), "notes");
    tx.attach(tx.insert(notes, "photo"), "photo", randomBytes(10));
  });
  const rep = await openRepAtAccount("ana", "Gallery Diner");
  await rep.context.route("**/v1/attachments/download", (route) => route.fulfill({ status: 503 }));
  await rep.page.clock.install();
  await rep.page.reload();
  // On a slow machine, the app can be offline again at the tap.
  const tryDownload = async () => {
    await rep.waitForTopBar("Online");
    await rep.pressButton("Show photo");
    while ((await rep.main.getByRole("alert").count()) === 0) {
      await rep.page.clock.fastForward(10_000);
    }
    return rep.main.getByRole("alert").innerText();
  };

  await expect.poll(tryDownload).toContain("The office's server did not send the photo");

  await rep.setOnline(false);
  await rep.pressButton("Show photo");
  await rep.main.getByText("Showing this photo needs a network").waitFor();
});

test("a detail of several lines stays below its label", async () => {
  await createAccount("Narrow Diner");
  const rep = await openRepAtAccount("ana", "Narrow Diner");
  await rep.setOnline(false);
  await rep.page.setViewportSize({ width: 360, height: 780 });
  await rep.editPhone("Ask for Maria at the front desk, before noon");

  const gap = await rep.page.getByRole("button", { name: "Edit phone" }).evaluate((button) => {
    const text = document.createRange();
    text.selectNodeContents(button);
    const label = button.previousElementSibling?.getBoundingClientRect();
    return text.getBoundingClientRect().top - (label?.bottom ?? NaN);
  });

  expect(gap).toBeGreaterThan(-2);
});
