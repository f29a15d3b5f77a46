// Requests to the coordinator that served the page. The token stays in the tab's session storage.

const RETRIED_STATUSES = [429, 502, 503, 504];
const RETRY_DELAY_MS = 1000;
const RESPONSE_TIMEOUT_MS = 8000;
// A large body gets this much more time for each byte.
const TIMEOUT_MS_PER_BYTE = 0.02;

// `status` is 0 if there was no response.
export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
    readonly retryDelayMs = RETRY_DELAY_MS,
  ) {
    super(message);
  }
}

// Emits `unauthorized`, and `retry` whenever `retryCauses` changes.
export const apiEvents = new EventTarget();

// The latest failure of each request that is being retried.
export const retryCauses = new Map<symbol, string>();

export const getToken = () => sessionStorage.getItem("token");
export const buildQueryPath = (id: string) => `/v1/queries/${encodeURIComponent(id)}`;
export const sleep = (durationMs: number) => new Promise((resolve) => setTimeout(resolve, durationMs));

export interface RequestOptions {
  method?: string;
  body?: Blob;
  headers?: Record<string, string>;
  signal?: AbortSignal;
  timeoutMs?: number;
  token?: string;
}

// Sends a request once. The timeout ends with the response's head.
export async function sendRequest(path: string, options: RequestOptions = {}): Promise<Response> {
  const headers = { Authorization: `Bearer ${options.token ?? getToken()}`, ...options.headers };
  const timeout = new AbortController();
  const timeoutMs = (options.timeoutMs ?? RESPONSE_TIMEOUT_MS) + (options.body?.size ?? 0) * TIMEOUT_MS_PER_BYTE;
  const timer = setTimeout(() => timeout.abort(), timeoutMs);
  const signal = AbortSignal.any([timeout.signal, options.signal ?? timeout.signal]);
  const response = await fetch(path, { ...options, headers, signal, cache: "no-store" }).catch(() => undefined);
  clearTimeout(timer);
  options.signal?.throwIfAborted();
  if (!response) throw new ApiError(0, "The service cannot be reached");
  if (response.ok) return response;
  if (response.status === 401 && !options.token) apiEvents.dispatchEvent(new Event("unauthorized"));
  const body = await response.json().catch(() => undefined);
  const message = body?.error?.message ?? `The service answered with status ${response.status}`;
  throw new ApiError(response.status, message, Number(response.headers.get("Retry-After")) * 1000 || undefined);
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
        await sleep(error.retryDelayMs);
      }
    }
  } finally {
    if (retryCauses.delete(key)) apiEvents.dispatchEvent(new Event("retry"));
  }
}

export function openExport(id: string, format: string, signal: AbortSignal): Promise<Response> {
  return sendRequest(`${buildQueryPath(id)}/export?format=${format}`, { signal, timeoutMs: 60_000 });
}
