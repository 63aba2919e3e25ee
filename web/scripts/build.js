/** Bundles the pages into the Python package. With --check, fails if those files are stale. */

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import process from "node:process";
import { build } from "esbuild";

const WEB_DIRECTORY = join(import.meta.dirname, "..");
const OUTPUT_DIRECTORY = join(WEB_DIRECTORY, "../src/ruvera/page/static");

async function bundleFile(entryPoint, define = {}) {
  const { outputFiles } = await build({
    absWorkingDir: WEB_DIRECTORY,
    entryPoints: [entryPoint],
    bundle: true,
    minify: true,
    write: false,
    legalComments: "none",
    // A browser that is too old to vote must still parse the script that says so.
    target: "es2020",
    define,
  });
  const [{ text }] = outputFiles;
  const markup = /<!--|<\/script|<\/style/i.exec(text);
  if (markup) throw new Error(`${entryPoint} cannot be inlined in HTML: it contains ${markup[0]}`);
  return text;
}

async function collectLicenses() {
  const readText = (...segments) => readFile(join(WEB_DIRECTORY, ...segments), "utf8");
  const { dependencies } = JSON.parse(await readText("package.json"));
  const sections = Object.entries(dependencies).map(
    async ([name, version]) =>
      `${name} ${version}\n\n${await readText("node_modules", name, "LICENSE")}`,
  );
  return (await Promise.all(sections)).join("\n\n");
}

const workerSource = await bundleFile("src/worker/main.ts");
const outputs = {
  "voter.js": await bundleFile("src/voter/main.tsx", {
    WORKER_SOURCE: JSON.stringify(workerSource),
  }),
  "status.js": await bundleFile("src/status/main.tsx"),
  "style.css": await bundleFile("src/ui/style.css"),
  "licenses.txt": await collectLicenses(),
};

for (const [name, content] of Object.entries(outputs)) {
  const path = join(OUTPUT_DIRECTORY, name);
  if (!process.argv.includes("--check")) {
    await writeFile(path, content);
  } else if ((await readFile(path, "utf8")) !== content) {
    process.stderr.write(`${path} is stale; run "npm run build" and commit the result\n`);
    process.exitCode = 1;
  }
}
