// Sign-in and sign-out.

import { useEffect, useState } from "preact/hooks";
import { ApiError, apiEvents, requestJson } from "./api";
import {
  completeAuthorization,
  getCurrentToken,
  invalidateAllCredentials,
  loadCredentials,
  redirectToProvider,
  storeCredentials,
} from "./credentials";
import { useEvent, useResource, useTask } from "./hooks";
import { navigate, readRoute } from "./route";
import type { Identity, SignInOptions } from "./types";
import { ActionButton, ErrorMessage } from "./widgets";

const TOKEN_SOURCES = "Tokens come from this service's administrator, or from your institution's sign-in service.";
const REFUSAL = `The token is not valid, or has expired. Paste it without quotation marks. ${TOKEN_SOURCES}`;
const EXPIRY = "Your session has expired, or its token is no longer valid. Sign in again.";

async function fetchIdentity(token: string, refusal: string, signal: AbortSignal): Promise<Identity> {
  // A header cannot hold other characters.
  if (!/^[!-~]+$/.test(token)) throw new Error(refusal);
  return requestJson<Identity>("/v1/identity", { token, signal }).catch((error) => {
    throw error instanceof ApiError && error.status === 401 ? new Error(refusal) : error;
  });
}

// Removes a token from the URL, and returns it.
function takeRouteToken(): string | undefined {
  const route = readRoute();
  const token = route.get("token");
  route.delete("token");
  if (token) history.replaceState(null, "", `#${route}`);
  return token ?? undefined;
}

export function useSession() {
  const [session, setSession] = useState<{ identity: Identity; token: string }>();
  // Without `newToken`, an attempt uses the provider's response or the tab's stored credentials.
  const [attempt, setAttempt] = useState(() => ({ newToken: takeRouteToken() }));
  const [state, startTask] = useTask();

  useEffect(() => {
    startTask(async (signal) => {
      const { newToken } = attempt;
      const newCredentials = newToken === undefined ? await completeAuthorization() : { token: newToken };
      const storedToken = await getCurrentToken();
      const token = newCredentials?.token ?? storedToken;
      if (token === undefined || token !== storedToken) sessionStorage.clear();
      if (token === undefined) return;
      const identity = await fetchIdentity(token, newToken === undefined ? EXPIRY : REFUSAL, signal);
      if (newCredentials) storeCredentials(newCredentials);
      setSession({ identity, token });
    });
  }, [attempt, startTask]);

  function signIn(newToken?: string) {
    setSession(undefined);
    setAttempt({ newToken });
  }

  function leaveSession() {
    signIn();
    navigate("#", "replaceState");
  }

  function signOut() {
    invalidateAllCredentials();
    leaveSession();
  }

  useEvent(apiEvents, "unauthorized", () => signIn());
  useEvent(window, "storage", () => session && !loadCredentials() && leaveSession());
  // The back/forward cache restores this page as it was, even if its user has signed out in a later one.
  useEvent(window, "pageshow", () => session && session.token !== loadCredentials()?.token && signIn());
  useEvent(window, "hashchange", () => readRoute().has("token") && signIn(takeRouteToken()));
  return { identity: session?.identity, ...state, signIn, signOut };
}

export function SignInForm({ error, onSubmit }: { error?: string; onSubmit: (token: string) => void }) {
  const [token, setToken] = useState("");
  const hasProvider = useResource<SignInOptions>("/sign-in").body?.has_provider;
  const submitToken = (event: Event) => {
    event.preventDefault();
    onSubmit(token.trim());
  };
  return (
    <form id="sign-in" class="card" onSubmit={submitToken}>
      <h2>Find out who carries a variant at the consortium's hospitals and biobanks</h2>
      {hasProvider && <ActionButton label="Sign in with your institution" action={redirectToProvider} isPrimary />}
      <div class={hasProvider ? "row options" : "row"}>
        <label class="grow">
          Access token{hasProvider && ", if the administrator gave you one"}
          <input
            id="token"
            type="password"
            autocomplete="off"
            required
            value={token}
            onInput={(event) => setToken(event.currentTarget.value)}
          />
        </label>
        <button type="submit" class={hasProvider ? "" : "primary"}>
          {hasProvider ? "Use the token" : "Sign in"}
        </button>
      </div>
      {error ? <ErrorMessage error={error} /> : !hasProvider && <p class="muted">{TOKEN_SOURCES}</p>}
    </form>
  );
}
