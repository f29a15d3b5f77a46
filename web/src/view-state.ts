// What the tab remembers about its answers: the notes of an upload, and the order and filters of a table.

const KEY_PREFIX = "view:";

// The state of earlier answers makes room if the storage is full.
export function storeViewState(key: string, value: unknown) {
  const storeValue = () => sessionStorage.setItem(KEY_PREFIX + key, JSON.stringify(value));
  try {
    storeValue();
  } catch {
    for (const name of Object.keys(sessionStorage)) if (name.startsWith(KEY_PREFIX)) sessionStorage.removeItem(name);
    storeValue();
  }
}

export const loadViewState = <Value>(key: string): Value | null =>
  JSON.parse(sessionStorage.getItem(KEY_PREFIX + key) ?? "null");
