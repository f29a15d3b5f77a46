// The URL's fragment, which determines what the page shows.

import type { QueryRequest } from "./types";

export const readRoute = () => new URLSearchParams(location.hash.slice(1));

export const buildQueryLink = (ids: string[]) => `#${new URLSearchParams(ids.map((id) => ["query", id]))}`;

// Returns the options that select the people and the records of a search, whatever its target.
export function pickSearchOptions(scope: Omit<QueryRequest, "kind">) {
  const { assembly, pass_only, calls, people, group_by, sites, exclude_sites, datasets } = scope;
  return { assembly, pass_only, calls, people, group_by, sites, exclude_sites, datasets };
}

// Links to a search for `target` among the same people and records as `scope`.
export function buildSearchLink(
  target: string,
  scope: Omit<QueryRequest, "kind">,
  addedOptions?: Partial<QueryRequest>,
): string {
  // A related variant of a lifted dataset names its own assembly.
  const [, text = target, assembly = scope.assembly] = target.match(/^(.*) \((.*)\)$/) ?? [];
  const options = JSON.stringify({ ...pickSearchOptions(scope), ...addedOptions, assembly });
  return `#${new URLSearchParams({ search: text, options })}`;
}

// Links to the question of `query` itself, whose target or whose list's entry is `target`.
export function buildQuestionLink(target: string, query: QueryRequest): string {
  const { filter, feature, padding, min_dosage, transcript } = query;
  return buildSearchLink(target, query, { filter, feature, padding: padding ?? 0, min_dosage, transcript });
}

export function navigate(link: string, mode: "pushState" | "replaceState") {
  history[mode](null, "", link);
  window.dispatchEvent(new Event("hashchange"));
}

// Marks the history entry as `user`'s, and empties one that another user left in this tab.
export function claimHistoryEntry(user: string) {
  const owner = history.state?.user;
  if (owner !== user) history.replaceState({ user }, "", owner ? "#" : undefined);
}
