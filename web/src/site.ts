import contentTypes from "./content-types.json" with { type: "json" };
import type { StoredBlob, UploadOptions } from "./upload.js";

/** The files of a site by path, or those of an `<input webkitdirectory>`, whose common directory is the site's root. */
export type SiteFiles = Map<string, Blob> | Iterable<File>;

export interface SiteUploadOptions extends Omit<UploadOptions, "reference"> {
  /** It has no default, since that of a blob would publish the new files of a private site's next version. */
  visibility: "public" | "private";
  /** Includes the files and directories whose names start with a dot. Without it, only `.well-known` is included. */
  includeHidden?: boolean;
}

export interface StoredSite extends StoredBlob {
  /** The hidden files that the site omits. */
  skippedPaths: string[];
}

export interface SiteUrlOptions {
  /** A signed token with only the scope `read`, and with the site as its `blob`. */
  token?: string;
  /** The server's `--site-domain`, which gives the site an origin and storage of its own. */
  domain?: string;
}

export interface SiteEntry {
  path: string;
  content: Blob;
  id: string;
}

// The limits and the encoding are those of the Go package internal/site, so that both clients give a directory the same ID.
const [maxFileCount, maxPathSize, maxManifestSize] = [250_000, 1024, 2 ** 26];
/** Browsers open six connections to a host. */
const parallelism = 6;

/** `Icon\r` is the hidden icon of a macOS directory. The names `.` and `..` are not hidden but invalid. */
function isHidden(path: string): boolean {
  return path.split("/").some((name) => (/^\.(?!\.?$)/.test(name) && name !== ".well-known") || name === "Icon\r");
}

/** Returns entries without IDs, in the order of their paths' bytes. */
export function listEntries(files: SiteFiles, includeHidden = false): { entries: SiteEntry[]; skippedPaths: string[] } {
  const allPairs: [string, Blob][] =
    files instanceof Map
      ? [...files]
      : Array.from(files, (file) => [file.webkitRelativePath.replace(/^[^/]*\//, "") || file.name, file]);
  const isSkipped = (path: string) => !includeHidden && isHidden(path);
  const pairs = allPairs.filter(([path]) => !isSkipped(path));
  if (pairs.length < 1 || pairs.length > maxFileCount) {
    throw new RangeError(`the site has ${pairs.length} files, expected 1 to ${maxFileCount}`);
  }
  const paths = new Set<string>();
  const directories = new Set(pairs.flatMap(([path]) => [...path.matchAll(/\//g)].map((m) => path.slice(0, m.index))));
  const entries = pairs.map(([path, content]) => {
    const sortKey = String.fromCharCode(...new TextEncoder().encode(path).subarray(0, maxPathSize + 1));
    if (/(^|\/)\.{0,2}(\/|$)|\\|\p{Cs}|[^ -~\x80-\u{10ffff}]/u.test(path) || sortKey.length > maxPathSize) {
      throw new TypeError(`path is ${JSON.stringify(path)}, expected a clean relative path of up to 1,024 bytes`);
    }
    if (paths.has(path) || directories.has(path)) {
      throw new TypeError(`path ${JSON.stringify(path)} occurs twice, or is also a directory`);
    }
    paths.add(path);
    return { path, content, id: "", sortKey };
  });
  entries.sort((a, b) => (a.sortKey < b.sortKey ? -1 : 1));
  return { entries, skippedPaths: allPairs.map(([path]) => path).filter(isSkipped) };
}

function describeFile(path: string): { content_type: string; content_encoding?: string } {
  const name = path.toLowerCase().replace(/\.svgz$/, ".svg.gz");
  const [, inner, suffix] = name.match(/(\.[^./]*)\.(br|gz)$/) ?? [];
  const isEncoded = inner !== undefined && inner !== ".tar";
  const extension = isEncoded ? inner : (name.match(/\.[^./]*$/)?.[0] ?? "");
  return {
    content_type: (contentTypes as Record<string, string>)[extension] ?? "application/octet-stream",
    content_encoding: isEncoded ? suffix?.replace("gz", "gzip") : undefined,
  };
}

export function encodeManifest(entries: SiteEntry[]): Blob {
  // An object would move the paths that look like integers to the front.
  const members = entries.map(({ path, content, id }) => {
    const name = JSON.stringify(path).replaceAll("\u2028", "\\u2028").replaceAll("\u2029", "\\u2029");
    return `${name}:${JSON.stringify({ blob_id: id, size: content.size, ...describeFile(path) })}`;
  });
  const manifest = new Blob([`{"version":1,"files":{${members.join()}}}\n`]);
  if (manifest.size > maxManifestSize) {
    throw new RangeError(`the manifest has ${manifest.size} bytes, expected at most ${maxManifestSize}`);
  }
  return manifest;
}

/** Calls `visit` for several entries at a time. After an error it starts no further call, and waits for the running ones. */
export async function visitEntries(entries: SiteEntry[], visit: (entry: SiteEntry) => Promise<void>): Promise<void> {
  const [pending, errors] = [entries.values(), [] as unknown[]];
  const runWorker = async () => {
    for (const entry of pending) {
      if (errors.length === 0) {
        await visit(entry).catch((error) => errors.push(error));
      }
    }
  };
  await Promise.all(Array.from({ length: parallelism }, runWorker));
  if (errors.length > 0) {
    throw errors[0];
  }
}

/** Returns the DNS label of a site: its hexadecimal `id` in lower-case base32, without padding. */
export function formatHostLabel(id: string): string {
  const digits = (BigInt(`0x${id}`) << 4n).toString(32).padStart(52, "0");
  return digits.replace(/./g, (digit) => "abcdefghijklmnopqrstuvwxyz234567".charAt(Number.parseInt(digit, 32)));
}
