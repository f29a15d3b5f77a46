// Requests to the coordinator that served the page.

import { getCurrentToken } from "./credentials";

const RETRIED_STATUSES = [429, 502, 503, 504];
const RETRY_DELAY_MS = 1000;
const RESPONSE_TIMEOUT_MS = 8000;
// A large body gets this much more time for each byte.
const TIMEOUT_MS_PER_BYTE = 0.02;
// The coordinator echoes this header, and appends its value to an export only after the last byte.
const END_MARKER_HEADER = "Fedvar-End-Marker";

// `status` is 0 if there was no response.
export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
    readonly retryDelayMs = RETRY_DELAY_MS,
    readonly code?: string,
  ) {
    super(message);
  }
}

// Emits `unauthorized`, and `retry` whenever `retryCauses` changes.
export const apiEvents = new EventTarget();

// The latest failure of each request that is being retried.
export const retryCauses = new Map<symbol, string>();

export const buildQueryPath = (id: string) => `/v1/queries/${encodeURIComponent(id)}`;
export const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// Returns early if `signal` aborts.
export function sleep(durationMs: number, signal?: AbortSignal): Promise<unknown> {
  return new Promise((resolve) => {
    setTimeout(resolve, durationMs);
    signal?.addEventListener("abort", resolve, { signal: AbortSignal.timeout(durationMs) });
  });
}

export interface RequestOptions {
  method?: string;
  body?: Blob;
  headers?: Record<string, string>;
  signal?: AbortSignal;
  timeoutMs?: number;
  token?: string;
}

// Sends a request once. The timeout applies to the response's head, and then to each chunk of its body.
export async function sendRequest(path: string, options: RequestOptions = {}): Promise<Response> {
  const headers = { Authorization: `Bearer ${options.token ?? (await getCurrentToken())}`, ...options.headers };
  const timeout = new AbortController();
  const timeoutMs = (options.timeoutMs ?? RESPONSE_TIMEOUT_MS) + (options.body?.size ?? 0) * TIMEOUT_MS_PER_BYTE;
  const applyTimeout = <Value>(transfer: Promise<Value>) => {
    const timer = setTimeout(() => timeout.abort(new ApiError(0, "The service cannot be reached")), timeoutMs);
    return transfer.finally(() => clearTimeout(timer));
  };
  const signal = AbortSignal.any([timeout.signal, options.signal ?? timeout.signal]);
  let response = await applyTimeout(fetch(path, { ...options, headers, signal, cache: "no-store" })).catch(
    () => undefined,
  );
  options.signal?.throwIfAborted();
  if (!response) throw new ApiError(0, "The service cannot be reached");
  if (response.body && response.status !== 204) {
    const reader = response.body.getReader();
    const pull = async (controller: ReadableStreamDefaultController) => {
      const chunk = await applyTimeout(reader.read());
      if (chunk.done) controller.close();
      else controller.enqueue(chunk.value);
    };
    response = new Response(new ReadableStream({ pull }), response);
  }
  if (response.ok) return response;
  if (response.status === 401 && !options.token) apiEvents.dispatchEvent(new Event("unauthorized"));
  const body = await response.json().catch(() => undefined);
  const message = body?.error?.message ?? `The service answered with status ${response.status}`;
  const retryDelayMs = Number(response.headers.get("Retry-After")) * 1000 || undefined;
  throw new ApiError(response.status, message, retryDelayMs, body?.error?.code);
}

// Repeats an idempotent request until it succeeds, is refused or is aborted.
export async function requestJson<Body>(
  path: string,
  options: RequestOptions & { signal: AbortSignal },
): Promise<Body> {
  const key = Symbol();
  try {
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await (await sendRequest(path, { timeoutMs: RESPONSE_TIMEOUT_MS * attemptCount, ...options })).json();
      } catch (cause) {
        options.signal.throwIfAborted();
        const error = cause instanceof ApiError ? cause : new ApiError(0, "The response was interrupted");
        if (error.status !== 0 && !RETRIED_STATUSES.includes(error.status)) throw error;
        retryCauses.set(key, error.message);
        apiEvents.dispatchEvent(new Event("retry"));
        await sleep(error.retryDelayMs, options.signal);
      }
    }
  } finally {
    if (retryCauses.delete(key)) apiEvents.dispatchEvent(new Event("retry"));
  }
}

// Fails at the end of a stream that lacks `marker`.
function removeEndMarker(marker: string): TransformStream<Uint8Array, Uint8Array> {
  let tail = new Uint8Array();
  return new TransformStream({
    transform(chunk, controller) {
      const content = new Uint8Array(tail.length + chunk.length);
      content.set(tail);
      content.set(chunk, tail.length);
      tail = content.slice(-marker.length);
      if (content.length > marker.length) controller.enqueue(content.subarray(0, -marker.length));
    },
    flush() {
      if (new TextDecoder().decode(tail) !== marker) throw new Error("The download was interrupted");
    },
  });
}

// Reading the body fails unless it is whole.
export async function openExport(id: string, format: string, signal: AbortSignal): Promise<Response> {
  const marker = generateKey();
  const options = { signal, timeoutMs: 60_000, headers: { [END_MARKER_HEADER]: marker } };
  const response = await sendRequest(`${buildQueryPath(id)}/export?format=${format}`, options);
  return new Response((response.body ?? new Blob().stream()).pipeThrough(removeEndMarker(marker)), response);
}
