// The form and the answer that the URL names.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { AnswerView } from "../answer/view";
import { buildQueryPath, requestJson, sleep } from "../api";
import { useResource, useTask } from "../hooks";
import { buildQueryLink, navigate } from "../route";
import type { Catalog, QueryDocument, QueryRequest } from "../types";
import { ErrorMessage } from "../widgets";
import { ColumnPreview } from "./columns";
import { SearchForm } from "./form";
import { Introduction } from "./introduction";
import { fetchSummary, restoreForm } from "./restore";
import { submitSearch } from "./submit";
import {
  buildTarget,
  type ColumnRoles,
  createPastedFile,
  isTableRow,
  loadUploadNotes,
  type ParsedList,
  parseUpload,
  readUpload,
  storeUploadNotes,
  type Upload,
  type UploadNotes,
} from "./upload";

// Bounds the rate of requests to a coordinator that answers without waiting.
const POLL_DELAY_MS = 100;
// A longer list can be searched again, but is not put into the text area.
const MAX_EDITED_ENTRY_COUNT = 10_000;

// The form has these fields only while it holds the unchanged list of an earlier answer.
const NO_LIST = { variants: undefined, regions: undefined };

// The parser does not read the entries that it makes of compared notations and of invalid rows.
const formatEditableList = (entries?: string[] | null) =>
  entries && entries.length <= MAX_EDITED_ENTRY_COUNT && !entries.some((entry) => / ALSO=|^row \d+ \(/.test(entry))
    ? entries.join("\n")
    : "";

function selectDefaultAssembly({ assemblies, datasets }: Catalog): string {
  const countDatasets = (id: string) => datasets.filter(({ assembly }) => assembly === id).length;
  return assemblies.toSorted((left, right) => countDatasets(right.id) - countDatasets(left.id))[0]?.id ?? "";
}

async function followQuery(first: QueryDocument, signal: AbortSignal, onUpdate: (document: QueryDocument) => void) {
  for (let document = first; document.state === "running"; await sleep(POLL_DELAY_MS)) {
    document = await requestJson<QueryDocument>(`${buildQueryPath(first.id)}?wait=1`, { signal });
    onUpdate(document);
  }
}

function Search({ route, catalog }: { route: string; catalog: Catalog }) {
  const assembly = selectDefaultAssembly(catalog);
  const [form, setForm] = useState<QueryRequest>({ kind: "records", assembly });
  const [pastedText, setPastedText] = useState("");
  // The list that a search without a target answers again.
  const [listFile, setListFile] = useState<File>();
  const [table, setTable] = useState<Upload & { parsed: ParsedList; isSent: boolean }>();
  const [earlierTime, setEarlierTime] = useState<string>();
  const [documents, setDocuments] = useState<QueryDocument[]>([]);
  const [{ isRunning, error }, startTask] = useTask();
  const submittedDocuments = useRef<QueryDocument[]>([]);
  const restoredNotes = useRef<UploadNotes | null>(null);
  const restoredAssembly = useRef("");

  useEffect(() => {
    const parameters = new URLSearchParams(route);
    const target = parameters.get("search");
    const knownDocuments = submittedDocuments.current.splice(0);
    // After Back or a link, the pasted list is not the one that is answered.
    if (knownDocuments.length === 0 && (target || parameters.has("query"))) setPastedText("");
    if (knownDocuments.length === 0) setListFile(undefined);
    setDocuments([]);
    startTask(async (signal) => {
      if (target) {
        const request: QueryRequest = {
          kind: "records",
          assembly,
          ...JSON.parse(parameters.get("options") ?? "{}"),
          target,
        };
        setForm(request);
        scrollTo(0, 0);
        submittedDocuments.current = await submitSearch(request, catalog, signal);
        return navigate(buildQueryLink(submittedDocuments.current.map(({ id }) => id)), "replaceState");
      }
      const loadDocument = (id: string) =>
        knownDocuments.find((document) => document.id === id) ??
        requestJson<QueryDocument>(buildQueryPath(id), { signal });
      const ids = parameters.getAll("query");
      // The form of a search that was just submitted may already hold the next one.
      const restoredId = knownDocuments.length === 0 && ids[0];
      const [loaded, summary] = await Promise.all([
        Promise.all(ids.map(loadDocument)),
        restoredId ? fetchSummary(restoredId, signal) : undefined,
      ]);
      if (loaded[0] && summary) {
        const restored = restoreForm(loaded[0], summary, loaded.length > 1);
        restoredAssembly.current = restored.assembly;
        setForm(restored);
        restoredNotes.current = loadUploadNotes(loaded[0].id);
        setPastedText(restoredNotes.current?.pastedText ?? formatEditableList(restored.variants));
      }
      setEarlierTime(loaded[0]?.state === "running" ? undefined : summary?.submitted_at);
      setDocuments(loaded);
      const replaceDocument = (update: QueryDocument) =>
        setDocuments((current) => current.map((document) => (document.id === update.id ? update : document)));
      await Promise.all(loaded.map((document) => followQuery(document, signal, replaceDocument)));
    });
  }, [route, assembly, catalog, startTask]);

  async function sendSearch(request: QueryRequest, notes: UploadNotes | null, signal: AbortSignal) {
    submittedDocuments.current = await submitSearch(request, catalog, signal);
    const ids = submittedDocuments.current.map(({ id }) => id);
    if (notes && ids[0]) storeUploadNotes(ids[0], notes);
    navigate(buildQueryLink(ids), "pushState");
  }

  // A table of several columns is sent only after the user has seen their roles.
  async function submitList(file: File, signal: AbortSignal) {
    setListFile(file);
    changeForm({ target: undefined, ...NO_LIST });
    const shownTable = table?.file === file ? table : undefined;
    const upload = shownTable ?? (await readUpload(file, signal));
    const parsed = await parseUpload(upload, form.assembly, signal);
    signal.throwIfAborted();
    const [isTable, isSent] = [parsed.columns.length > 1, Boolean(shownTable && parsed.list)];
    setTable(isTable ? { ...upload, parsed, isSent } : undefined);
    if (isTable && !isSent) return;
    const [target, notes] = await buildTarget(file, parsed);
    await sendSearch({ ...form, target: undefined, ...NO_LIST, ...target }, notes, signal);
  }

  function submitForm(file?: File) {
    setDocuments([]);
    startTask(async (signal) => {
      if (file) return submitList(file, signal);
      // The entries of a restored list no longer state the assembly that its file stated.
      if (!form.target && form.assembly !== restoredAssembly.current) {
        const text = restoredNotes.current?.pastedText;
        if (text) return submitList(createPastedFile(text), signal);
        throw new Error(`This list was read for ${restoredAssembly.current}. Choose its file again.`);
      }
      if (!form.target) return sendSearch({ ...form, target: undefined }, restoredNotes.current, signal);
      // A target is sent as it is, so a row is parsed as a list, which leaves out its other cells.
      const rowText = (await isTableRow(form.target, signal)) ? form.target : "";
      changePastedText(rowText);
      return rowText
        ? submitList(createPastedFile(rowText), signal)
        : sendSearch({ ...form, ...NO_LIST }, null, signal);
    });
  }

  // The form can have changed since the answer.
  function waitForSites() {
    const [first] = documents;
    if (!first) return;
    setDocuments([]);
    startTask(async (signal) => {
      const request = restoreForm(first, await fetchSummary(first.id, signal), documents.length > 1);
      await sendSearch({ ...request, wait_for_sites: true }, loadUploadNotes(first.id), signal);
    });
  }

  function changeRoles(upload: Upload, roles: ColumnRoles) {
    setDocuments([]);
    startTask(async (signal) => {
      const parsed = await parseUpload({ ...upload, roles }, form.assembly, signal);
      setTable({ ...upload, roles, parsed, isSent: false });
    });
  }

  function changePastedText(text: string) {
    setPastedText(text);
    setListFile(undefined);
    changeForm(NO_LIST);
  }

  const changeForm = (fields: Partial<QueryRequest>) => setForm((current) => ({ ...current, ...fields }));
  const hasPreview = table !== undefined && table.file === listFile && !form.target;
  const submitPreview = () => document.forms.namedItem("search")?.requestSubmit();
  return (
    <>
      <SearchForm
        form={form}
        catalog={catalog}
        onChange={changeForm}
        onSubmit={submitForm}
        pastedText={pastedText}
        onPaste={changePastedText}
        listFile={listFile}
        takesFocus={!/(^|&)(query|search)=/.test(route)}
      />
      <ErrorMessage error={error} />
      {hasPreview && (
        <ColumnPreview
          {...table}
          fileName={table.file.name}
          onChange={(roles) => changeRoles(table, roles)}
          onSend={submitPreview}
        />
      )}
      {documents.length === 0 && isRunning && <p role="status">Working…</p>}
      {documents.length === 0 && !isRunning && !hasPreview && (
        <Introduction catalog={catalog} assembly={form.assembly} />
      )}
      {!error && (
        <AnswerView
          key={documents[0]?.id}
          documents={documents}
          catalog={catalog}
          earlierTime={earlierTime}
          onWait={waitForSites}
        />
      )}
    </>
  );
}

export function SearchView({ route }: { route: string }) {
  const assemblies = useResource<Pick<Catalog, "assemblies">>("/v1/assemblies");
  const sites = useResource<Pick<Catalog, "sites">>("/v1/sites");
  const datasets = useResource<Pick<Catalog, "datasets">>("/v1/datasets");
  const columns = useResource<Pick<Catalog, "columns">>("/v1/columns");
  const catalog = useMemo(
    () =>
      assemblies.body &&
      sites.body &&
      datasets.body &&
      columns.body && { ...assemblies.body, ...sites.body, ...datasets.body, ...columns.body },
    [assemblies.body, sites.body, datasets.body, columns.body],
  );
  if (!catalog) return <ErrorMessage error={assemblies.error ?? sites.error ?? datasets.error ?? columns.error} />;
  return <Search route={route} catalog={catalog} />;
}
