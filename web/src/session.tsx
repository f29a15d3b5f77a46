// Sign-in and sign-out.

import { useEffect, useState } from "preact/hooks";
import { ApiError, apiEvents, getToken, requestJson } from "./api";
import { useEvent, useTask } from "./hooks";
import { navigate, readRoute } from "./route";
import type { Identity } from "./types";
import { ErrorMessage } from "./widgets";

const TOKEN_SOURCES = "Tokens come from this service's administrator, or from your institution's sign-in service.";
const REFUSAL = `The token is not valid, or has expired. Paste it without quotation marks. ${TOKEN_SOURCES}`;

async function fetchIdentity(token: string, signal: AbortSignal): Promise<Identity> {
  // A header cannot hold other characters.
  if (!/^[!-~]+$/.test(token)) throw new Error(REFUSAL);
  return requestJson<Identity>("/v1/identity", { token, signal }).catch((error) => {
    throw error instanceof ApiError && error.status === 401 ? new Error(REFUSAL) : error;
  });
}

// Removes a token from the URL, and returns it.
function takeRouteToken(): string | null {
  const route = readRoute();
  const token = route.get("token");
  route.delete("token");
  if (token) history.replaceState(null, "", `#${route}`);
  return token;
}

export function useSession() {
  const [identity, setIdentity] = useState<Identity>();
  const [attempt, setAttempt] = useState(() => ({ token: takeRouteToken() ?? getToken() }));
  const [state, startTask] = useTask();

  useEffect(() => {
    startTask(async (signal) => {
      const { token } = attempt;
      if (token !== getToken()) sessionStorage.clear();
      if (!token) return;
      const verifiedIdentity = await fetchIdentity(token, signal);
      sessionStorage.setItem("token", token);
      setIdentity(verifiedIdentity);
    });
  }, [attempt, startTask]);

  function signIn(token: string | null) {
    setIdentity(undefined);
    setAttempt({ token });
  }

  function signOut() {
    sessionStorage.clear();
    signIn(null);
    navigate("#", "replaceState");
  }

  useEvent(apiEvents, "unauthorized", () => signIn(getToken()));
  // The back/forward cache restores this page as it was, even if its user has signed out in a later one.
  useEvent(window, "pageshow", () => identity && attempt.token !== getToken() && signIn(getToken()));
  useEvent(window, "hashchange", () => readRoute().has("token") && signIn(takeRouteToken()));
  return { identity, ...state, signIn, signOut };
}

export function SignInForm({ error, onSubmit }: { error?: string; onSubmit: (token: string) => void }) {
  const [token, setToken] = useState("");
  const submitToken = (event: Event) => {
    event.preventDefault();
    onSubmit(token.trim());
  };
  return (
    <form id="sign-in" class="card" onSubmit={submitToken}>
      <h2>Find out who carries a variant at the consortium's hospitals and biobanks</h2>
      <div class="row">
        <label class="grow">
          Access token
          <input
            id="token"
            type="password"
            autocomplete="off"
            required
            value={token}
            onInput={(event) => setToken(event.currentTarget.value)}
          />
        </label>
        <button type="submit" class="primary">
          Sign in
        </button>
      </div>
      {error ? <ErrorMessage error={error} /> : <p class="muted">{TOKEN_SOURCES}</p>}
    </form>
  );
}
