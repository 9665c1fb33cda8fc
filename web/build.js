/**
 * Bundles the web pages into dist/, which mirrors the URL space of a node. server/pom.xml packs
 * that directory into the server's jar, and the class WebAssets serves what assets.json lists.
 *
 * A site's src/main.tsx becomes main.js and main.css, and its public/ and `packageFiles` are copied.
 * Its optional
 * src/service-worker.js gets the constants FILES and VERSION, which describe the other files.
 */
import { Buffer } from "node:buffer";
import { createHash } from "node:crypto";
import { existsSync, mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { basename, dirname, extname, join } from "node:path";
import process from "node:process";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";

const SITES = [
  { directory: "app", urlPath: "/app/", packageFiles: ["@sqlite.org/sqlite-wasm/sqlite3.wasm"] },
  { directory: "console", urlPath: "/" },
];

const CONTENT_TYPES = {
  ".css": "text/css; charset=utf-8",
  ".html": "text/html; charset=utf-8",
  ".js": "text/javascript; charset=utf-8",
  ".png": "image/png",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
  ".webmanifest": "application/manifest+json",
};

function computeHash(contents) {
  return createHash("sha256").update(Buffer.concat(contents)).digest("hex").slice(0, 32);
}

function bundleModule(entryPoint, define) {
  const options = { bundle: true, minify: true, format: "esm", write: false, outdir: "dist" };
  const { outputFiles } = buildSync({ ...options, entryPoints: [entryPoint], define });
  return outputFiles.map(({ path, contents }) => ({ name: basename(path), contents }));
}

function getRelativeUrl({ name }) {
  return name === "index.html" ? "" : name;
}

function buildSite({ directory, packageFiles = [] }) {
  const files = readdirSync(join(directory, "public")).map((name) => ({
    name,
    contents: readFileSync(join(directory, "public", name)),
  }));
  for (const specifier of packageFiles) {
    const path = fileURLToPath(import.meta.resolve(specifier));
    files.push({ name: basename(path), contents: readFileSync(path) });
  }
  files.push(...bundleModule(join(directory, "src/main.tsx")));
  const serviceWorker = join(directory, "src/service-worker.js");
  if (existsSync(serviceWorker)) {
    const FILES = JSON.stringify(files.map((file) => `./${getRelativeUrl(file)}`));
    const VERSION = JSON.stringify(computeHash(files.map(({ contents }) => contents)));
    files.push(...bundleModule(serviceWorker, { FILES, VERSION }));
  }
  return files;
}

/** Writes `file` with a compressed copy, and returns its entry of assets.json. */
function writeAsset(urlPath, file) {
  const contentType = CONTENT_TYPES[extname(file.name)];
  if (contentType === undefined) {
    throw new Error(`CONTENT_TYPES has no entry for the file ${urlPath}${file.name}`);
  }
  const outputPath = join("dist", urlPath, file.name);
  mkdirSync(dirname(outputPath), { recursive: true });
  writeFileSync(outputPath, file.contents);
  writeFileSync(`${outputPath}.gz`, gzipSync(file.contents, { level: 9 }));
  const path = urlPath + getRelativeUrl(file);
  return {
    path,
    file: urlPath.slice(1) + file.name,
    contentType,
    hash: computeHash([file.contents]),
  };
}

process.chdir(import.meta.dirname);
rmSync("dist", { recursive: true, force: true });
const assets = SITES.flatMap((site) =>
  buildSite(site).map((file) => writeAsset(site.urlPath, file)),
);
writeFileSync("dist/assets.json", JSON.stringify(assets));
