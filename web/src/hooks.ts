// Hooks. Asynchronous work ends with its component, so that an old answer cannot replace a new one.

import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { requestJson, sleep } from "./api";
import { loadViewState, storeViewState } from "./view-state";

const REFRESH_INTERVAL_MS = 10_000;

type Task = (signal: AbortSignal) => Promise<void>;

interface TaskState {
  isRunning: boolean;
  error?: string;
}

// Returns the state of the latest task, and a function that starts a task and aborts the previous one.
export function useTask(): [TaskState, (task: Task) => void] {
  const [state, setState] = useState<TaskState>({ isRunning: false });
  const controller = useRef<AbortController | null>(null);
  useEffect(() => () => controller.current?.abort(), []);

  async function startTask(task: Task) {
    controller.current?.abort();
    controller.current = new AbortController();
    const { signal } = controller.current;
    setState({ isRunning: true });
    const error = await task(signal).then(
      () => undefined,
      (cause: Error) => cause.message,
    );
    if (!signal.aborted) setState({ isRunning: false, error });
  }

  return [state, useRef(startTask).current];
}

// Runs `task` until `signal` aborts.
export async function repeatTask(task: Task, signal: AbortSignal) {
  for (; !signal.aborted; await sleep(REFRESH_INTERVAL_MS, signal)) await task(signal);
}

// Returns the body at `path` once it has arrived. With `isRefreshed`, it is loaded again and again.
export function useResource<Body>(
  path: string | null | undefined,
  isRefreshed = false,
): { body?: Body; error?: string } {
  const [loaded, setLoaded] = useState<{ path: string; body: Body }>();
  const [{ error }, startTask] = useTask();
  useEffect(() => {
    const loadBody: Task = async (signal) => {
      if (path) setLoaded({ path, body: await requestJson<Body>(path, { signal }) });
    };
    startTask(path && isRefreshed ? (signal) => repeatTask(loadBody, signal) : loadBody);
  }, [path, isRefreshed, startTask]);
  return { body: loaded?.path === path ? loaded?.body : undefined, error };
}

// Returns the items of the pages that are loaded, and a function that loads the next one, if there is one.
export function usePages<Page, Item>(
  path: string,
  getItems: (page: Page) => Item[],
  getCursor: (page: Page) => string | undefined,
) {
  const [keptPages, setKeptPages] = useState<Page[]>([]);
  // The first page is refreshed until a later one is loaded, which a new first page would not join.
  const { body, error } = useResource<Page>(keptPages.length === 0 ? path : undefined, true);
  const pages = keptPages.length === 0 && body ? [body] : keptPages;
  const cursor = pages.map(getCursor).at(-1);
  const loadPage = async (signal: AbortSignal) =>
    setKeptPages([...pages, await requestJson<Page>(`${path}&cursor=${encodeURIComponent(cursor ?? "")}`, { signal })]);
  return { items: pages.flatMap(getItems), isLoaded: pages.length > 0, error, loadMore: cursor ? loadPage : undefined };
}

export function useEvent(target: EventTarget, type: string, listener: () => void) {
  const latestListener = useRef(listener);
  latestListener.current = listener;
  useEffect(() => {
    const controller = new AbortController();
    target.addEventListener(type, () => latestListener.current(), { signal: controller.signal });
    return () => controller.abort();
  }, [target, type]);
}

// Focuses a new element, unless the user is working elsewhere in the view. A link of the header has done its job.
export function useFocusIfLost<Target extends HTMLElement>(isEnabled = true) {
  const target = useRef<Target>(null);
  useEffect(() => {
    if (isEnabled && document.activeElement?.matches("body, nav a")) target.current?.focus({ preventScroll: true });
  }, [isEnabled]);
  return target;
}

// Scrolls after each render, so that content that grows above the focused element does not push it out of the viewport.
export function useFocusAnchor() {
  const element = document.activeElement;
  const previousTop = element?.getBoundingClientRect().top ?? -1;
  useLayoutEffect(() => {
    if (element?.matches("button") && previousTop >= 0 && previousTop < innerHeight)
      scrollBy(0, element.getBoundingClientRect().top - previousTop);
  });
}

// As `useState`, but a value with a `key` is kept until the tab is closed or its user signs out.
export function useStoredState<Value>(key: string | undefined, initialValue: Value): [Value, (value: Value) => void] {
  const [value, setValue] = useState<Value>(() => (key ? loadViewState<Value>(key) : undefined) ?? initialValue);
  const storeValue = (newValue: Value) => {
    setValue(newValue);
    if (key) storeViewState(key, newValue);
  };
  return [value, storeValue];
}
