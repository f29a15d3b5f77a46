// Sign-in, the search form and navigation. The URL's fragment determines what the page shows.

import { createQueryView } from "./answer.js";
import { buildQueryPath, getToken, requestJson, setToken, submitQuery } from "./api.js";
import { createElement, showError } from "./dom.js";
import { createStatusView } from "./status.js";

const STATUS_INTERVAL_MS = 2000;
const getElement = (id) => document.getElementById(id);
let controller = new AbortController();

// Stops the requests of the previous view, so that an old answer cannot replace a new one.
async function startView(render) {
  controller.abort();
  controller = new AbortController();
  showError(null);
  getElement("output").replaceChildren();
  try {
    await render(controller.signal);
  } catch (error) {
    if (error.status === 401) setToken(null);
    showError(error);
    showForms();
  }
}

function showForms() {
  getElement("sign-in").hidden = Boolean(getToken());
  getElement("sign-out").hidden = getElement("search").hidden = !getToken();
}

function appendContainer() {
  return getElement("output").appendChild(createElement("div"));
}

async function followQuery(query, container, signal, isFirst = true) {
  for (;;) {
    container.replaceChildren(...createQueryView(query, isFirst));
    if (query.state !== "running") return;
    query = await requestJson(`${buildQueryPath(query.id)}?wait=0.25`, { signal });
  }
}

async function runSearch(target, signal) {
  const kind = getElement("kind").value;
  const request = { assembly: getElement("assembly").value, pass_only: getElement("pass-only").checked, ...target };
  const first = await submitQuery({ ...request, kind: kind === "exists" ? kind : "count" }, signal);
  history.pushState(null, "", `#${new URLSearchParams({ query: first.id })}`);
  const followers = [followQuery(first, appendContainer(), signal)];
  if (kind === "records" && !first.query.variant && !first.query.variants) {
    const container = appendContainer();
    const followRecords = (records) => {
      history.replaceState(null, "", `#${new URLSearchParams([first, records].map(({ id }) => ["query", id]))}`);
      return followQuery(records, container, signal, false);
    };
    followers.push(submitQuery({ ...request, kind }, signal).then(followRecords));
  }
  await Promise.all(followers);
}

async function showQueries(ids, signal) {
  const queries = await Promise.all(ids.map((id) => requestJson(`${buildQueryPath(id)}?wait=0`, { signal })));
  const { query } = queries[0];
  getElement("target").value = query.variant ?? query.gene ?? query.region ?? "";
  getElement("assembly").value = query.assembly;
  getElement("pass-only").checked = query.pass_only;
  await Promise.all(queries.map((query, index) => followQuery(query, appendContainer(), signal, index === 0)));
}

async function showStatus(signal) {
  for (;;) {
    getElement("output").replaceChildren(...createStatusView(await requestJson("/v1/status", { signal })));
    await new Promise((resolve) => setTimeout(resolve, STATUS_INTERVAL_MS));
  }
}

async function showLocation(signal) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (parameters.has("token")) {
    setToken(parameters.get("token"));
    parameters.delete("token");
    history.replaceState(null, "", `#${parameters}`);
  }
  showForms();
  if (!getToken()) return;
  if (getElement("assembly").length === 0) {
    const { assemblies } = await requestJson("/v1/assemblies", { signal });
    getElement("assembly").replaceChildren(...assemblies.map(({ id }) => new Option(id)));
  }
  if (parameters.get("view") === "status") await showStatus(signal);
  else if (parameters.has("query")) await showQueries(parameters.getAll("query"), signal);
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  startView(showLocation);
};

getElement("sign-out").onclick = () => {
  setToken(null);
  startView(showLocation);
};

getElement("search").onsubmit = (event) => {
  event.preventDefault();
  const [text, feature] = [getElement("target").value, getElement("feature").value];
  startView((signal) => runSearch(feature === "gene" ? { target: text } : { target: text, feature }, signal));
};

getElement("list").onchange = ({ target: input }) => {
  const [file] = input.files;
  const kind = /\.bed(\.gz)?$/i.test(file.name) ? "regions" : "variants";
  input.value = getElement("target").value = "";
  startView(async (signal) => {
    await runSearch(await requestJson(`/v1/lists?kind=${kind}`, { method: "POST", body: file, signal }), signal);
  });
};

window.onhashchange = () => startView(showLocation);
startView(showLocation);
