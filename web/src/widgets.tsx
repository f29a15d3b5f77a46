// Small elements that every view uses.

import type { ComponentChildren } from "preact";
import { useFocusIfLost, useTask } from "./hooks";

interface CardProps {
  title: string;
  id?: string;
  // Set for the first card of a view.
  takesFocus?: boolean;
  children: ComponentChildren;
}

export function Card({ title, id, takesFocus, children }: CardProps) {
  const heading = useFocusIfLost<HTMLHeadingElement>();
  return (
    <section id={id} class="card">
      <h2 ref={takesFocus ? heading : undefined} tabIndex={-1}>
        {title}
      </h2>
      {children}
    </section>
  );
}

export const StateLabel = ({ state }: { state: string }) => <span class={`state ${state}`}>{state}</span>;

export function ErrorMessage({ error }: { error?: string }) {
  return error ? (
    <p class="error-message" role="alert">
      {error}
    </p>
  ) : null;
}

interface ActionProps {
  label: string;
  action: (signal: AbortSignal) => Promise<void>;
  isPrimary?: boolean;
}

// A button that shows the progress and the failure of its action beside itself.
export function ActionButton({ label, action, isPrimary }: ActionProps) {
  const [{ isRunning, error }, startTask] = useTask();
  return (
    <>
      <button
        type="button"
        class={isPrimary ? "primary" : ""}
        aria-busy={isRunning}
        onClick={() => isRunning || startTask(action)}
      >
        {label}
      </button>
      <ErrorMessage error={error} />
    </>
  );
}

interface SelectProps {
  label: string;
  value: string;
  // Each value and its label.
  options: string[][];
  onChange: (value: string) => void;
}

export function Select({ label, value, options, onChange }: SelectProps) {
  const allOptions = options.some(([known]) => known === value) ? options : [...options, [value]];
  return (
    <label>
      {label}{" "}
      <select aria-label={label} value={value} onChange={(event) => onChange(event.currentTarget.value)}>
        {allOptions.map(([option, text]) => (
          <option key={option} value={option}>
            {text ?? option}
          </option>
        ))}
      </select>
    </label>
  );
}
