// Asynchronous work that ends with its component, so that an old answer cannot replace a new one.

import { useEffect, useRef, useState } from "preact/hooks";
import { requestJson } from "./api";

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

// Returns the body at `path` once it has arrived.
export function useResource<Body>(path: string | undefined): { body?: Body; error?: string } {
  const [loaded, setLoaded] = useState<{ path: string; body: Body }>();
  const [{ error }, startTask] = useTask();
  useEffect(() => {
    if (path) startTask(async (signal) => setLoaded({ path, body: await requestJson<Body>(path, { signal }) }));
  }, [path, startTask]);
  return { body: loaded?.path === path ? loaded?.body : undefined, error };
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
