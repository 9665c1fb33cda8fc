/** Unsent work outlasts an update of the app, and the expiry of its token. */
import { once } from "node:events";
import { createServer, request as forwardRequest } from "node:http";
import type { AddressInfo } from "node:net";
import { pipeline } from "node:stream";
import { text } from "node:stream/consumers";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { issueToken } from "../../test-support/cluster.js";
import { startDemo, type Demo } from "../../test-support/demo.js";
import { Rep } from "./rep.js";

const ACCOUNT = "Café Solstice";
const PRODUCT = "Bread flour";

let demo: Demo;

beforeAll(async () => {
  demo = await startDemo();
});

afterAll(() => demo.stop());

function issueRepToken(repName: string, ...options: string[]): Promise<string> {
  return issueToken(demo.cluster, repName, "--write", "/sales", ...options);
}

function sendRequest(path: string, token = demo.cluster.token): Promise<Response> {
  return fetch(demo.cluster.urls[0] + path, { headers: { Authorization: `Bearer ${token}` } });
}

async function expectOneCommit(orderNumber: string): Promise<void> {
  const response = await sendRequest(`/v1/transactions?businessKey=${orderNumber}`);
  expect(await response.json()).toMatchObject({
    transactions: [{ verdict: { status: "committed" } }],
  });
}

/** How the files of the next version differ. The service worker has a hash of the others. */
const UPDATES: Record<string, ((content: string) => string) | undefined> = {
  "/app/main.js": (content) => content.replaceAll("Nordane Sales", "Updated Sales"),
  "/app/service-worker.js": (content) => content.replace(/[0-9a-f]{32}/, "0".repeat(32)),
};

/** Starts a proxy for a node, which can serve the next version of the app and block the API. */
async function startUpdateProxy() {
  const proxy = { url: "", isUpdated: false, blocksApi: false };
  const server = createServer((request, response) => {
    const { url = "", method } = request;
    if (proxy.blocksApi && url.startsWith("/v1/")) {
      return void response.destroy();
    }
    const update = proxy.isUpdated ? UPDATES[url] : undefined;
    const headers = update ? {} : request.headers;
    const forwarded = forwardRequest(demo.cluster.urls[0] + url, { method, headers }, (reply) => {
      response.writeHead(reply.statusCode ?? 502, reply.headers);
      const readUpdated = async function* () {
        yield update?.(await text(reply));
      };
      pipeline(update ? readUpdated() : reply, response, () => undefined);
    });
    request.pipe(forwarded).on("error", () => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  proxy.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return proxy;
}

/** Returns a function that stops the service worker that is now active, if another one waits. */
async function createWorkerStopper({ context, page }: Rep): Promise<() => Promise<void>> {
  const devTools = await context.newCDPSession(page);
  const statuses = new Map<string, string>();
  devTools.on("ServiceWorker.workerVersionUpdated", ({ versions }) => {
    versions.forEach(({ versionId, status }) => statuses.set(versionId, status));
  });
  await devTools.send("ServiceWorker.enable");
  await expect.poll(() => [...statuses.values()]).toEqual(["activated"]);
  const [versionId = ""] = statuses.keys();
  return async () => {
    if ([...statuses.values()].includes("installed")) {
      await devTools.send("ServiceWorker.stopWorker", { versionId });
    }
  };
}

test("an update keeps an unsent order and a draft, and starts offline", async () => {
  const proxy = await startUpdateProxy();
  const rep = await Rep.open(`${proxy.url}/app/#token=${await issueRepToken("updated")}`);
  await rep.openAccount(ACCOUNT);
  proxy.blocksApi = true;
  const firstNumber = await rep.placeOrder({ [PRODUCT]: 1 });
  await rep.page.getByLabel("New note").fill("Half written");

  // This start installs the update, and the former version keeps running.
  const stopFormerWorker = await createWorkerStopper(rep);
  proxy.isUpdated = true;
  await rep.page.reload();
  await rep.waitForTopBar("1 saved on tablet");
  await expect
    .poll(async () => {
      // Chromium sometimes keeps an installed update waiting for minutes, until that worker stops.
      await stopFormerWorker();
      return rep.page.evaluate(() => caches.keys());
    })
    .toEqual([`rep-app-${"0".repeat(32)}`]);
  const secondNumber = await rep.placeOrder({ [PRODUCT]: 2 });
  expect(secondNumber).not.toBe(firstNumber);
  await rep.waitForTopBar("2 saved on tablet");
  await rep.context.setOffline(true);
  await rep.page.reload();

  await rep.waitForTopBar("Updated Sales");
  await rep.waitForTopBar("2 saved on tablet");
  expect(await rep.page.getByLabel("New note").inputValue()).toBe("Half written");
  proxy.blocksApi = false;
  await rep.setOnline(true);
  await rep.waitForTopBar("All committed");
  await expectOneCommit(firstNumber);
  await expectOneCommit(secondNumber);
});

test("an order waits through the expiry of its token, and commits after a new link", async () => {
  const signInUrl = `${demo.cluster.urls[0]}/app/#token=${await issueRepToken("expiring")}`;
  const rep = await Rep.open(signInUrl);
  await rep.openAccount(ACCOUNT);
  // A sign-in with this token could take longer than its lifetime.
  const token = await issueRepToken("expiring", "--lifetime", "5s");
  await rep.page.evaluate((value) => localStorage.setItem("token/expiring", value), token);
  await expect
    .poll(async () => (await sendRequest("/v1/nodes?node=/sales&depth=0", token)).text())
    .toContain("token expired at");

  const orderNumber = await rep.placeOrder({ [PRODUCT]: 1 });

  await rep.page.getByText("Your sign-in has expired").waitFor();
  await rep.page.reload();
  await rep.page.getByText("Your sign-in has expired").waitFor();
  await rep.waitForTopBar("Not syncing");
  await rep.waitForTopBar("1 saved on tablet");
  await rep.openAccount(ACCOUNT);
  await rep.page.goto(signInUrl);
  await rep.waitForTopBar("All committed");
  expect(await rep.page.getByRole("alert").count()).toBe(0);
  await expectOneCommit(orderNumber);
});

test("the start page keeps its account and draft when an earlier account arrives", async () => {
  const rep = await Rep.open(`${demo.cluster.urls[0]}/app/#token=${await issueRepToken("start")}`);
  await rep.page.getByLabel("New note").fill("Deliver on Monday");
  const heading = rep.main.getByRole("heading", { level: 1 });
  const title = await heading.innerText();

  await fetch(`${demo.cluster.urls[0]}/v1/transact`, {
    method: "POST",
    headers: { Authorization: `Bearer ${demo.cluster.token}` },
    body: JSON.stringify({
      idempotencyKey: "start",
      operations: [{ op: "insert", parent: "/sales/accounts", fields: { title: "AAA Foods" } }],
    }),
  });
  await rep.page.getByRole("navigation").getByRole("link", { name: "AAA Foods" }).waitFor();

  expect(await heading.innerText()).toBe(title);
  expect(await rep.page.getByLabel("New note").inputValue()).toBe("Deliver on Monday");
});
