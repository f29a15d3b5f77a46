// A table that sorts all of its rows and shows one page of them.

import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import { formatCount } from "./format";
import { useStoredState } from "./hooks";

const PAGE_ROW_COUNT = 100;

type Value = string | number | null | undefined;

export interface Column<Item> {
  title: string;
  getValue: (item: Item) => Value;
  render?: (item: Item) => ComponentChildren;
  // Its words are broken only if they are very long.
  isName?: boolean;
  // Hidden on a narrow screen.
  isSecondary?: boolean;
  // Hidden if no row has a value.
  isOptional?: boolean;
}

interface Order {
  title: string;
  isDescending: boolean;
}

// Unknown values come last in either direction.
function sortItems<Item>(items: Item[], getValue: (item: Item) => Value, isDescending: boolean): Item[] {
  const entries = items.map((item) => ({ item, value: getValue(item) }));
  entries.sort(({ value: left }, { value: right }) => {
    if (left == null || right == null) return Number(left == null) - Number(right == null);
    return (Number(left > right) - Number(left < right)) * (isDescending ? -1 : 1);
  });
  return entries.map(({ item }) => item);
}

function renderCell<Item>(column: Column<Item>, item: Item): ComponentChildren {
  if (column.render) return column.render(item);
  const value = column.getValue(item);
  return typeof value === "number" ? formatCount(value) : value;
}

interface TableProps<Item> {
  columns: Column<Item>[];
  items: Item[];
  // Identifies the filter that selected `items`. A new one shows the first page.
  filterKey?: string;
  // The order and the page are restored under this key.
  stateKey?: string;
  // False if the caller adds the rows a page at a time.
  isPaged?: boolean;
}

export function Table<Item>({ columns: allColumns, items, filterKey, stateKey, isPaged = true }: TableProps<Item>) {
  const columns = allColumns.filter(
    ({ isOptional, getValue }) => !isOptional || items.some((item) => getValue(item) != null),
  );
  const [order, setOrder] = useStoredState<Order | undefined>(stateKey && `${stateKey}:order`, undefined);
  const [page, setPage] = useStoredState(stateKey && `${stateKey}:page`, { offset: 0, filterKey });
  const setOffset = (offset: number) => setPage({ offset, filterKey });
  if (page.filterKey !== filterKey) setOffset(0);
  const getValue = columns.find(({ title }) => title === order?.title)?.getValue;
  const sortedItems = useMemo(
    () => (getValue && order ? sortItems(items, getValue, order.isDescending) : items),
    [items, getValue, order],
  );
  const offset = page.offset < items.length ? page.offset : 0;

  function renderTitle({ title, isSecondary, getValue }: Column<Item>) {
    const direction = order?.title !== title ? undefined : order.isDescending ? "descending" : "ascending";
    const changeOrder = () => {
      const isNumeric = items.some((item) => typeof getValue(item) === "number");
      setOrder({ title, isDescending: direction ? direction === "ascending" : isNumeric });
      setOffset(0);
    };
    return (
      <th key={title} class={isSecondary ? "secondary" : ""} aria-sort={direction}>
        <button type="button" onClick={changeOrder}>
          {title}
        </button>
      </th>
    );
  }

  return (
    <>
      {isPaged && items.length > PAGE_ROW_COUNT && (
        <Pager offset={offset} rowCount={items.length} onChange={setOffset} />
      )}
      <table>
        <thead>
          <tr>{columns.map(renderTitle)}</tr>
        </thead>
        <tbody>
          {sortedItems.slice(offset, isPaged ? offset + PAGE_ROW_COUNT : undefined).map((item, index) => (
            <tr key={offset + index}>
              {columns.map((column) => (
                <td key={column.title} class={column.isSecondary ? "secondary" : ""}>
                  {column.isName ? <span class="name">{renderCell(column, item)}</span> : renderCell(column, item)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </>
  );
}

function Pager({
  offset,
  rowCount,
  onChange,
}: {
  offset: number;
  rowCount: number;
  onChange: (offset: number) => void;
}) {
  // A disabled button would lose the keyboard's focus.
  const renderButton = (label: string, nextOffset: number) => {
    const isValid = nextOffset >= 0 && nextOffset < rowCount;
    return (
      <button type="button" aria-disabled={!isValid} onClick={() => isValid && onChange(nextOffset)}>
        {label}
      </button>
    );
  };
  return (
    <div class="row actions">
      Rows {formatCount(offset + 1)} to {formatCount(Math.min(offset + PAGE_ROW_COUNT, rowCount))} of{" "}
      {formatCount(rowCount)}
      {renderButton("Previous", offset - PAGE_ROW_COUNT)}
      {renderButton("Next", offset + PAGE_ROW_COUNT)}
    </div>
  );
}

export function FilterInput({ value, onChange }: { value: string; onChange: (value: string) => void }) {
  return (
    <input
      type="search"
      aria-label="Filter rows"
      placeholder="Filter rows"
      value={value}
      onInput={(event) => onChange(event.currentTarget.value)}
    />
  );
}

// Returns a test for text that contains `pattern`, whatever its case, its digit grouping and its separators.
export function createTextMatcher(pattern: string): (text: string) => boolean {
  const normalizeText = (text: string) =>
    text
      .toLowerCase()
      .replaceAll(",", "")
      .replace(/[\s:>-]+/g, " ");
  const expected = normalizeText(pattern).trim();
  return (text) => !expected || normalizeText(text).includes(expected);
}
