/*! Includes Preact (c) Jason Miller, uPlot (c) Leon Sorokin and fflate (c) Arjun Barrett, each under the MIT license. */

// The header and the choice of view. Signing out removes every component that holds a user's data.

import { render } from "preact";
import { useState } from "preact/hooks";
import { apiEvents, retryCauses } from "./api";
import { useEvent } from "./hooks";
import { RecentQueries } from "./recent";
import { claimHistoryEntry, readRoute } from "./route";
import { SearchView } from "./search/view";
import { SignInForm, useSession } from "./session";
import { StatusView } from "./status";
import type { Identity } from "./types";
import { WatchesLink, WatchesView } from "./watches";
import "uplot/dist/uPlot.min.css";
import "./style.css";

function RetryNotice() {
  const [cause, setCause] = useState<string>();
  useEvent(apiEvents, "retry", () => setCause([...retryCauses.values()][0]));
  return cause ? (
    <p id="notice" class="warning" role="status">
      {cause}. Trying again; what is shown may be out of date.
    </p>
  ) : null;
}

function CurrentView({ identity }: { identity: Identity }) {
  claimHistoryEntry(identity.user);
  const view = readRoute().get("view");
  if (view === "status" || identity.role === "monitor") return <StatusView />;
  if (view === "watches") return <WatchesView user={identity.user} />;
  return view === "recent" ? <RecentQueries /> : <SearchView route={readRoute().toString()} />;
}

function App() {
  const { identity, error, signIn, signOut } = useSession();
  const [, setNavigationCount] = useState(0);
  useEvent(window, "hashchange", () => setNavigationCount((count) => count + 1));
  return (
    <>
      <header>
        <h1>fedvar</h1>
        {identity && (
          <nav>
            {identity.role !== "monitor" && (
              <>
                <a href="#view=search">Search</a>
                <a href="#view=recent">Recent</a>
                <WatchesLink user={identity.user} isCurrent={readRoute().get("view") === "watches"} />
              </>
            )}
            {identity.role !== "researcher" && <a href="#view=status">Status</a>}
            <a href="/openapi.json">API</a>
            <span class="muted">
              Signed in as {identity.user} ({identity.role})
            </span>
            <button type="button" onClick={signOut}>
              Sign out
            </button>
          </nav>
        )}
      </header>
      <main>
        <RetryNotice />
        {identity ? <CurrentView identity={identity} /> : <SignInForm error={error} onSubmit={signIn} />}
      </main>
    </>
  );
}

render(<App />, document.body);
