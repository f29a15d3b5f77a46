// The fields that select and group people by one column of the sample sheets.

import { useState } from "preact/hooks";
import { useResource } from "../hooks";
import type { ColumnDocument, PeopleCondition, PeopleOperators, QueryRequest, TermList } from "../types";
import { Select } from "../widgets";
import { joinValues, omitEmptyFields, splitValues } from "./values";

const MIN_SEARCH_LENGTH = 3;
const OPERATORS = ["any", "all", "none"] as const;

// Without quotation marks, a comma before a space can be a part of one value.
const UNAMBIGUOUS_VALUES = '.*".*|(?!.*,\\s+\\S).*';

function openDetails({ currentTarget }: { currentTarget: HTMLElement }) {
  currentTarget.closest("details")?.setAttribute("open", "");
}

interface ConditionProps {
  column: ColumnDocument;
  condition: PeopleOperators;
  onChange: (condition: PeopleOperators) => void;
}

function RangeFields({ column, condition, onChange }: ConditionProps) {
  const renderBound = (bound: "min" | "max", label: string) => (
    <label>
      {label}{" "}
      <input
        type="number"
        step="any"
        aria-label={`${column.name} ${label}`}
        value={condition[bound] ?? ""}
        onInvalid={openDetails}
        onChange={({ currentTarget }) =>
          onChange({ ...condition, [bound]: currentTarget.value ? currentTarget.valueAsNumber : undefined })
        }
      />
    </label>
  );
  return (
    <>
      Only people whose {column.name} is {renderBound("min", "at least")} {renderBound("max", "at most")}
    </>
  );
}

function ValueFields({ column, condition, onChange }: ConditionProps) {
  // The text as typed, with any unfinished separator.
  const [text, setText] = useState("");
  const [selectedOperator, setOperator] = useState<(typeof OPERATORS)[number]>("any");
  const operator = OPERATORS.find((name) => condition[name]?.length) ?? selectedOperator;
  const values = condition[operator] ?? [];
  const searchText = column.hierarchy === "ontology" ? (values.at(-1) ?? "") : "";
  const path = `/v1/columns/${encodeURIComponent(column.name)}/terms?${new URLSearchParams({ search: searchText })}`;
  const terms = useResource<TermList>(searchText.length >= MIN_SEARCH_LENGTH ? path : undefined).body?.terms ?? [];
  const changeText = (typedText: string) => {
    setText(typedText);
    onChange({ [operator]: splitValues(typedText) });
  };
  const changeOperator = (name: string) => {
    setOperator(name as typeof operator);
    onChange({ [name]: values });
  };
  const renderChoice = (value: string, label: string, otherValues: string[]) => {
    const isSelected = values.includes(value);
    const newValues = isSelected ? values.filter((other) => other !== value) : [...otherValues, value];
    return (
      <button key={value} type="button" aria-pressed={isSelected} onClick={() => onChange({ [operator]: newValues })}>
        {label}
      </button>
    );
  };
  return (
    <>
      <label>
        Only people whose {column.name} is{" "}
        <input
          placeholder={column.hierarchy === "ontology" ? "a term or its name" : "anything"}
          pattern={UNAMBIGUOUS_VALUES}
          title='Write A,B without a space for two values, or "A, B" in quotation marks for one.'
          value={joinValues(splitValues(text)) === joinValues(values) ? text : joinValues(values)}
          onInvalid={openDetails}
          onInput={(event) => changeText(event.currentTarget.value)}
        />
      </label>
      {column.type === "terms" && (
        <Select
          label={`Terms of ${column.name}`}
          value={operator}
          options={OPERATORS.map((name) => [name, `${name} of them`])}
          onChange={changeOperator}
        />
      )}
      {column.values?.map((value) => renderChoice(value, value, values))}
      {terms.map(({ id, label }) => renderChoice(id, `${label} (${id})`, values.slice(0, -1)))}
    </>
  );
}

interface ColumnProps {
  column: ColumnDocument;
  form: QueryRequest;
  onChange: (fields: Partial<QueryRequest>) => void;
}

export function ColumnFields({ column, form, onChange }: ColumnProps) {
  const otherColumns = form.group_by?.filter((name) => name !== column.name) ?? [];
  const condition = form.people?.[column.name] ?? {};
  const changeCondition = (operators: PeopleOperators) => {
    const conditions = { ...form.people, [column.name]: operators.any ?? omitEmptyFields(operators) };
    onChange({ people: omitEmptyFields(conditions) as Record<string, PeopleCondition> | undefined });
  };
  const changeGrouping = (isGrouped: boolean) => {
    const columns = isGrouped ? [...otherColumns, column.name] : otherColumns;
    onChange({ group_by: columns.length > 0 ? columns : undefined });
  };
  const Fields = column.type === "number" ? RangeFields : ValueFields;
  return (
    <div class="row options">
      <label>
        <input
          type="checkbox"
          checked={form.group_by?.includes(column.name) ?? false}
          onChange={(event) => changeGrouping(event.currentTarget.checked)}
        />{" "}
        Group by {column.name}
      </label>
      <Fields
        column={column}
        condition={Array.isArray(condition) ? { any: condition } : condition}
        onChange={changeCondition}
      />
    </div>
  );
}
