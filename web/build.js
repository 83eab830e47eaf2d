// Builds dist/gimbal.min.js.
import { readFile } from "node:fs/promises";
import { build } from "esbuild";

/** Properties that only this package and hash-wasm use. Shortening them keeps the bundle small. */
const internalProperties = [
  "abortRequest addBytes budgetMs checkPoolIsFull checkWasQueued computeDigest fetchRemainder finish hasher instance",
  "measureLatency offset probe renew responseTimeoutMs settings timeoutMs waitForRetry watchOperation",
  "blockSize calculate digest digestSize dispatch getExports getMemory hashLength init load lock mutex save",
  "setMemorySize update writeMemory",
].flatMap((line) => line.split(" "));

/** Lets esbuild drop the module-level objects of the hash functions that the package does not use. */
const pureConstructorsPlugin = {
  name: "pure-constructors",
  setup: (bundler) =>
    bundler.onLoad({ filter: /hash-wasm/ }, async ({ path }) => ({
      contents: (await readFile(path, "utf8")).replace(
        /^(const \S+ = )(new (?:Mutex|Uint8Array)\(\d*\);)$/gm,
        "$1/* @__PURE__ */ $2",
      ),
    })),
};

await build({
  entryPoints: ["src/index.ts"],
  outfile: "dist/gimbal.min.js",
  bundle: true,
  minify: true,
  format: "esm",
  mangleProps: new RegExp(`^(${internalProperties.join("|")})$`),
  plugins: [pureConstructorsPlugin],
  tsconfigRaw: { compilerOptions: { useDefineForClassFields: false } },
});
