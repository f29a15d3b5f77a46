// Requests to the coordinator that served the page. The token stays in the tab's session storage.

export const getToken = () => sessionStorage.getItem("token");

export function setToken(token) {
  if (token) sessionStorage.setItem("token", token);
  else sessionStorage.removeItem("token");
}

async function sendRequest(path, options) {
  const headers = { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" };
  const response = await fetch(path, { ...options, headers });
  if (response.ok) return response;
  const { error } = await response.json();
  throw Object.assign(new Error(error.message), { status: response.status });
}

export async function requestJson(path, options = {}) {
  return (await sendRequest(path, options)).json();
}

export const buildQueryPath = (id) => `/v1/queries/${encodeURIComponent(id)}`;

export function submitQuery(request, signal) {
  return requestJson("/v1/queries?wait=0.25", { method: "POST", body: JSON.stringify(request), signal });
}

export async function downloadExport(query, format) {
  const response = await sendRequest(`${buildQueryPath(query.id)}/export?format=${format}`);
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await response.blob());
  link.download = `fedvar-${query.id}${query.state === "partial" ? "-partial" : ""}.${format}`;
  link.click();
  URL.revokeObjectURL(link.href);
}
