// The tab's bearer token, and how the institution's provider issues and renews it (authorization code with PKCE).

import type { SignInGrant, SignInTokens } from "./types";

const RENEWAL_MARGIN_MS = 30_000;
const PROVIDER_TIMEOUT_MS = 15_000;
// Every tab sees this key of the local storage change, also one that was frozen or discarded meanwhile.
const SIGN_OUT_KEY = "sign-out-id";
// Set from a sign-out until the provider has authenticated somebody, because it can keep the earlier user's session.
const LOGIN_KEY = "requires-login";

export interface Credentials {
  token: string;
  renewal?: { refreshToken: string; dueAtMs: number };
}

interface AuthorizationRequest {
  state: string;
  verifier: string;
  // The fragment to which the page returns.
  route: string;
}

const encodeBase64Url = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");

const generateSecret = () => encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
const getRedirectUri = () => `${location.origin}/`;

export function loadCredentials(): Credentials | undefined {
  const stored = JSON.parse(sessionStorage.getItem("credentials") ?? "null");
  return stored?.signOutId === localStorage.getItem(SIGN_OUT_KEY) ? stored : undefined;
}

export function storeCredentials(credentials: Credentials) {
  const signOutId = localStorage.getItem(SIGN_OUT_KEY);
  sessionStorage.setItem("credentials", JSON.stringify({ ...credentials, signOutId }));
}

// It also removes all else that the local storage has of the user.
export function invalidateAllCredentials() {
  localStorage.clear();
  localStorage.setItem(SIGN_OUT_KEY, generateSecret());
  localStorage.setItem(LOGIN_KEY, "true");
}

// A code and a refresh token can be used only once, so these requests are not repeated.
async function requestOnce<Body>(path: string, options?: RequestInit): Promise<Body> {
  const response = await fetch(path, { ...options, signal: AbortSignal.timeout(PROVIDER_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

async function redeemGrant(grant: SignInGrant): Promise<Credentials> {
  const tokens = await requestOnce<SignInTokens>("/sign-in/token", { method: "POST", body: JSON.stringify(grant) });
  const refreshToken = tokens.refresh_token ?? ("refresh_token" in grant ? grant.refresh_token : undefined);
  const dueAtMs = Date.now() + Math.max(1000 * tokens.expires_in_s - RENEWAL_MARGIN_MS, 500 * tokens.expires_in_s);
  return { token: tokens.token, renewal: refreshToken ? { refreshToken, dueAtMs } : undefined };
}

let runningRenewal: Promise<void> | undefined;

async function renewCredentials(refreshToken: string) {
  // After a failure, the old token is used until the service refuses it.
  const renewed = await redeemGrant({ grant_type: "refresh_token", refresh_token: refreshToken }).catch(() => {});
  if (renewed && loadCredentials()?.renewal?.refreshToken === refreshToken) storeCredentials(renewed);
  runningRenewal = undefined;
}

export async function getCurrentToken(): Promise<string | undefined> {
  const renewal = loadCredentials()?.renewal;
  if (renewal && renewal.dueAtMs <= Date.now()) {
    runningRenewal ??= renewCredentials(renewal.refreshToken);
    await runningRenewal;
  }
  return loadCredentials()?.token;
}

export async function redirectToProvider() {
  const url = new URL((await requestOnce<{ url: string }>("/sign-in/authorization")).url);
  const request: AuthorizationRequest = { state: generateSecret(), verifier: generateSecret(), route: location.hash };
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(request.verifier));
  url.searchParams.set("redirect_uri", getRedirectUri());
  url.searchParams.set("state", request.state);
  url.searchParams.set("code_challenge", encodeBase64Url(new Uint8Array(digest)));
  if (localStorage.getItem(LOGIN_KEY)) url.searchParams.set("prompt", "login");
  sessionStorage.setItem("authorization", JSON.stringify(request));
  location.assign(url);
}

// Removes the provider's response from the URL, if it has one, and redeems its code.
export async function completeAuthorization(): Promise<Credentials | undefined> {
  const response = new URLSearchParams(location.search);
  if (!response.has("state")) return undefined;
  const request: AuthorizationRequest | null = JSON.parse(sessionStorage.getItem("authorization") ?? "null");
  sessionStorage.removeItem("authorization");
  history.replaceState(null, "", `/${request?.route ?? ""}`);
  if (request?.state !== response.get("state")) throw new Error("This tab did not start that sign-in. Sign in again.");
  const code = response.get("code");
  if (!code) throw new Error(`The sign-in failed: ${response.get("error_description") ?? response.get("error")}`);
  const grant = { code, code_verifier: request.verifier, redirect_uri: getRedirectUri() };
  const credentials = await redeemGrant({ grant_type: "authorization_code", ...grant });
  localStorage.removeItem(LOGIN_KEY);
  return credentials;
}
