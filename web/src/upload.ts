import { createStatusError, GimbalError } from "./errors.js";
import { createHasher } from "./hasher.js";
import type { QueueProbe } from "./probe.js";
import { startTimer } from "./timer.js";

export interface UploadOptions {
  /** A token that may write. A page should get a signed one, with `max_size`. */
  token: string;
  /** Such as `"30d"`. Default: no expiry. */
  ttl?: string;
  reference?: string;
  /** Default: that of the live reference, or else `"public"`. */
  visibility?: "public" | "private";
  signal?: AbortSignal;
  /** `sentBytes` decreases when the upload is retried. */
  onProgress?: (progress: { sentBytes: number; totalBytes: number }) => void;
}

export interface StoredBlob {
  id: string;
  size: number;
  owner: string;
  reference: string;
  visibility: "public" | "private";
  /** Undefined if the reference never expires. */
  expiresAt: Date | undefined;
  /** The proof that the blob is saved, for `gimbal verify`. The page does not verify it. */
  certificate: string;
}

interface AttemptSettings extends UploadOptions {
  stallTimeoutMs: number;
  /** That of the attempt's gateway. */
  probe: QueueProbe;
}

/** A gateway sends nothing while it stores a body, which may take this long per byte: 8 s per MiB. */
const storageMsPerByte = 8000 / 2 ** 20;

/** Each further one means that a concurrent write has overtaken the previous reservation. */
const maxReservationCount = 16;

export async function computeBlobId(content: Blob, signal?: AbortSignal): Promise<string> {
  const hasher = await createHasher();
  const reader = content.stream().getReader();
  for (let { value } = await reader.read(); value; { value } = await reader.read()) {
    signal?.throwIfAborted();
    hasher.addBytes(value);
  }
  return hasher.computeDigest();
}

function formatQuery({ ttl, reference, visibility }: UploadOptions): URLSearchParams {
  const parameters = Object.entries({ ttl, reference, visibility }).filter(([, value]) => value !== undefined);
  return new URLSearchParams(parameters as string[][]);
}

/** Resolves to the reference that the blob at `blobUrl` got without an upload, if any. An upload may follow any failure. */
export function addReference(blobUrl: string, options: ReferenceSettings): Promise<StoredBlob | undefined> {
  return postReference(`${blobUrl}/references?${formatQuery(options)}`, 201, options, { "X-Verify-Slivers": "true" });
}

/** Like `addReference`, but only for a live reference. The token needs no right to read. */
export function extendReference(blobUrl: string, options: ReferenceSettings): Promise<StoredBlob | undefined> {
  return postReference(`${blobUrl}/extend?${formatQuery({ ...options, visibility: undefined })}`, 200, options);
}

export type ReferenceSettings = UploadOptions & { stallTimeoutMs: number };

async function postReference(
  url: string,
  expectedStatus: number,
  options: ReferenceSettings,
  headers: Record<string, string> = {},
): Promise<StoredBlob | undefined> {
  const controller = new AbortController();
  const timer = startTimer(() => controller.abort(), options.stallTimeoutMs);
  const stored = await fetch(url, {
    method: "POST",
    headers: { Authorization: `Bearer ${options.token}`, ...headers },
    signal: AbortSignal.any([controller.signal, options.signal ?? controller.signal]),
  })
    .then(async (response) => (response.status === expectedStatus ? parseStoredBlob(await response.json()) : undefined))
    .catch(() => undefined);
  clearTimeout(timer);
  return stored;
}

/** Makes one attempt to store `content` at `blobUrl`, which ends with `id`. */
export async function uploadContent(
  blobUrl: string,
  id: string,
  content: Blob,
  options: AttemptSettings,
): Promise<StoredBlob> {
  const url = `${blobUrl}?${formatQuery(options)}`;
  const reservations: string[] = [];
  let request = await sendContent(url, content, reservations, options);
  // Behind a proxy, an upload after a deletion must show that its client is still waiting.
  while (request.status === 428 && reservations.length < maxReservationCount) {
    reservations.push(request.getResponseHeader("X-Reservation") ?? "");
    request = await sendContent(url, content, reservations, options);
  }
  const body = request.response ?? {};
  if (request.status !== 201) {
    const headers = new Headers({ "Retry-After": request.getResponseHeader("Retry-After") ?? "" });
    const { code, message, retryAfterMs } = createStatusError({ status: request.status, url: blobUrl, headers });
    // A retry of a superseded write would undo the later one.
    const cause = body.code === "superseded" ? "conflict" : code;
    throw new GimbalError(cause, body.message ? `${message}: ${body.message}` : message, retryAfterMs);
  }
  if (body.blob_id !== id) {
    throw new GimbalError("invalid_response", `the response names the blob ${body.blob_id}, expected ${id}`);
  }
  return parseStoredBlob(body);
}

type ResponseBody = Omit<StoredBlob, "id" | "expiresAt"> & { blob_id: string; expires_at: string | null };

function parseStoredBlob(body: ResponseBody): StoredBlob {
  return {
    id: body.blob_id,
    size: body.size,
    owner: body.owner,
    reference: body.reference,
    visibility: body.visibility,
    expiresAt: body.expires_at ? new Date(body.expires_at) : undefined,
    certificate: body.certificate,
  };
}

/** Resolves once there is a response. Only XMLHttpRequest reports the progress of an upload. */
function sendContent(
  url: string,
  content: Blob,
  reservations: string[],
  { token, signal, onProgress, stallTimeoutMs, probe }: AttemptSettings,
): Promise<XMLHttpRequest> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const request = new XMLHttpRequest();
    const abortRequest = () => request.abort();
    let timer: ReturnType<typeof startTimer> | undefined;
    /**
     * Aborts the request after `stallTimeoutMs`, unless the gateway answers a probe and `mayWait` has resolved to true at this
     * check or the previous one. One negative result may only mean that the request has just left the browser's queue.
     */
    const restartTimer = (mayWait?: (latencyMs: number) => boolean | Promise<boolean>, wasWaiting = true) => {
      clearTimeout(timer);
      const ownTimer = startTimer(async () => {
        const latencyMs = mayWait && (await probe.measureLatency(stallTimeoutMs / 2));
        const isWaiting = latencyMs !== undefined && (await mayWait?.(latencyMs)) === true;
        if (timer === ownTimer) {
          latencyMs !== undefined && (isWaiting || wasWaiting) ? restartTimer(mayWait, isWaiting) : abortRequest();
        }
      }, stallTimeoutMs);
      timer = ownTimer;
    };
    // Until its first progress, the request may wait in the browser's queue.
    restartTimer((latencyMs) => probe.checkPoolIsFull(stallTimeoutMs / 2, latencyMs));
    request.upload.onprogress = ({ loaded }) => {
      const storageDeadlineMs = performance.now() + content.size * storageMsPerByte;
      restartTimer(loaded < content.size ? undefined : () => performance.now() < storageDeadlineMs);
      onProgress?.({ sentBytes: loaded, totalBytes: content.size });
    };
    request.onloadend = () => {
      clearTimeout(timer);
      timer = undefined;
      signal?.removeEventListener("abort", abortRequest);
      if (request.status === 0) {
        reject(new GimbalError("network", `upload to ${url} failed or stalled`));
      } else {
        resolve(request);
      }
    };
    request.open("PUT", url);
    request.responseType = "json";
    request.setRequestHeader("Authorization", `Bearer ${token}`);
    if (reservations.length > 0) {
      request.setRequestHeader("X-Reservation", ["none", ...reservations].join(", "));
    }
    signal?.addEventListener("abort", abortRequest);
    request.send(content);
  });
}
