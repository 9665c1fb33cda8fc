/** Signs in to both web pages over TLS, with the cluster's tokens and with an OIDC provider's. */
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { launchChromium } from "../test-support/chromium.js";
import {
  createTemporaryDirectory,
  deleteCluster,
  issueToken,
  runCommand,
  startCluster,
  type Cluster,
} from "../test-support/cluster.js";

const AUDIENCE = "nomadtree";
const createKeyPair = () => generateKeyPairSync("rsa", { modulusLength: 2048 });
const providerKeys = createKeyPair();
const provider = createServer((_request, response) => {
  const key = { ...providerKeys.publicKey.export({ format: "jwk" }), kid: "first" };
  response.end(JSON.stringify({ keys: [key] }));
});

let issuer: string;
let cluster: Cluster;

function issueOidcToken(claims: object, key = providerKeys.privateKey): string {
  const exp = Math.floor(Date.now() / 1000) + 3600;
  const content = [
    { alg: "RS256", typ: "JWT", kid: "first" },
    { iss: issuer, aud: AUDIENCE, exp, ...claims },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${content}.${sign("sha256", Buffer.from(content), key).toString("base64url")}`;
}

/** Returns a page of a new browser. Chromium reads its trusted authorities from `$HOME`. */
async function openBrowser({ trustsCluster = true } = {}): Promise<Page> {
  const home = await createTemporaryDirectory();
  if (trustsCluster) {
    const database = join(home, ".pki", "nssdb");
    await mkdir(database, { recursive: true });
    const runCertutil = (...options: string[]) =>
      execFileSync("certutil", ["-d", `sql:${database}`, ...options]);
    runCertutil("-N", "--empty-password");
    runCertutil("-A", "-n", "cluster", "-t", "C,,", "-i", join(cluster.directory, "ca.pem"));
  }
  const context = await launchChromium(join(home, "profile"), { HOME: home });
  onTestFinished(async () => {
    await context.close();
    await rm(home, { recursive: true });
  });
  context.setDefaultTimeout(120_000);
  return context.newPage();
}

async function createAccount(page: Page, title: string): Promise<void> {
  await page.goto(`${cluster.urls[0]}/health`);
  const operations = [
    { op: "ensure", parent: "/", name: "sales" },
    { op: "ensure", parent: "/sales", name: "accounts" },
    { op: "insert", parent: "/sales/accounts", name: title },
  ];
  const request = {
    method: "POST",
    headers: { Authorization: `Bearer ${cluster.token}` },
    body: JSON.stringify({ idempotencyKey: title, operations }),
  };
  const reply = await page.evaluate(
    async (init) => (await fetch("/v1/transact", init)).text(),
    request,
  );
  expect(JSON.parse(reply)).toMatchObject({ status: "committed" });
}

async function submitToken(page: Page, label: string, token: string): Promise<void> {
  await page.getByLabel(label).focus();
  await page.keyboard.insertText(token);
  await page.keyboard.press("Enter");
}

beforeAll(async () => {
  await once(provider.listen(0, "127.0.0.1"), "listening");
  issuer = `http://127.0.0.1:${(provider.address() as AddressInfo).port}`;
  cluster = await startCluster("--tls", "--nodes", "1", "--shards", "1");
  await runCommand("cluster", "stop", "--data-dir", cluster.directory);
  const configurationFile = join(cluster.directory, "node-1", "node.json");
  const configuration = JSON.parse(await readFile(configurationFile, "utf8")) as object;
  const oidc = { jwksUrl: `${issuer}/keys`, issuer, audience: AUDIENCE };
  await writeFile(configurationFile, JSON.stringify({ ...configuration, oidc }));
  await runCommand("cluster", "start", "--data-dir", cluster.directory);
});

afterAll(async () => {
  provider.close();
  await deleteCluster(cluster);
});

test("a browser that does not trust ca.pem refuses the node", async () => {
  const page = await openBrowser({ trustsCluster: false });
  await expect(page.goto(cluster.urls[0])).rejects.toThrow("ERR_CERT_AUTHORITY_INVALID");
});

test.for(["cluster", "OIDC"])("a rep commits and starts offline: %s token", async (kind) => {
  const subject = `${kind}|josé@example.com`;
  const token =
    kind === "OIDC"
      ? issueOidcToken({ sub: subject, nomadtree_write: ["/sales/accounts"] })
      : await issueToken(cluster, subject, "--write", "/sales/accounts");
  const page = await openBrowser();
  await createAccount(page, kind);
  await page.goto(`${cluster.urls[0]}/app/`);
  await submitToken(page, "Sign-in link or token", token);
  await page.getByRole("navigation").getByRole("link", { name: kind }).click();
  await page.getByRole("heading", { name: kind }).waitFor();
  await page.getByLabel("New note").pressSequentially("Over TLS");
  await page.getByRole("button", { name: "Save note" }).click();
  await page.getByRole("article").getByText("Committed").waitFor();
  const feed = await runCommand("feed", "--label", "note", "--cluster", cluster.directory);
  expect(JSON.parse(feed.split("\n").at(-1) ?? "")).toMatchObject({ author: subject });

  await page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  await page.context().setOffline(true);
  await page.reload();
  await page.getByRole("article").getByText("Over TLS").waitFor();
});

test("the app reports an expired OIDC token", async () => {
  const page = await openBrowser();
  await page.goto(`${cluster.urls[0]}/app/#token=${issueOidcToken({ sub: "ana", exp: 1 })}`);
  await page.getByText("Your sign-in has expired").waitFor();
});

test.for(["expired", "revoked"])("a link that is %s does not replace a sign-in", async (kind) => {
  const appUrl = `${cluster.urls[0]}/app/`;
  const validToken = await issueToken(cluster, "bo", "--write", "/sales/accounts");
  const invalidToken = issueOidcToken(kind === "expired" ? { sub: "bo", exp: 1 } : { sub: "cy" });
  const page = await openBrowser();
  await page.goto(`${appUrl}#token=${validToken}`);
  await page.getByText("Online").waitFor();
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => undefined));
  if (kind === "expired") {
    await page.context().setOffline(true);
  } else {
    await runCommand("devices", "revoke", "cy", "--cluster", cluster.directory);
  }

  await page.goto("about:blank");
  await page.goto(`${appUrl}#token=${invalidToken}`);

  expect(await page.locator(".rep-name").innerText()).toBe("bo");
  expect(await page.evaluate(() => localStorage.getItem("token/bo"))).toBe(validToken);
});

test("the console starts if navigator.language is not a language tag", async () => {
  const page = await openBrowser();
  // WebKitGTK reports this value in the locale C.UTF-8.
  await page.addInitScript(
    () => void Object.defineProperty(Navigator.prototype, "language", { get: () => "C" }),
  );
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));

  await page.goto(`${cluster.urls[0]}/#token=${cluster.token}`);

  expect(errors).toEqual([]);
  await page.getByText("Healthy").waitFor();
});

test("the console admits the administrators of the cluster and of the provider only", async () => {
  const page = await openBrowser();
  const administrator = { sub: "operator", nomadtree_admin: true };
  await page.goto(cluster.urls[0]);
  for (const [token, reason] of [
    [issueOidcToken({ sub: "ana" }), /administrator role/],
    [issueOidcToken({ ...administrator, aud: "payroll" }), /aud/],
    [issueOidcToken(administrator, createKeyPair().privateKey), /signature/],
  ] as const) {
    await submitToken(page, "Administrator or support token", token);
    await page.getByRole("alert").filter({ hasText: reason }).waitFor();
  }
  for (const token of [issueOidcToken(administrator), cluster.token]) {
    await submitToken(page, "Administrator or support token", token);
    await page.getByText("Healthy").waitFor();
    await page.getByRole("link", { name: "Inbox" }).click();
    await page.getByText("No unresolved transaction was found.").waitFor();
    await page.getByRole("button", { name: "Sign out" }).click();
  }
});
