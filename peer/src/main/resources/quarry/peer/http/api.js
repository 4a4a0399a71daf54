// Calls the peer. The token comes in the address's fragment, and then lives only in this tab.

const PATIENCE_MS = 15000;
const NO_TOKEN = "This page needs its token. Open Quarry Commons from your applications, or use the link that “quarry page” prints.";

function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
}

takeToken();
addEventListener("hashchange", takeToken);

/** A successful reply, with its body still to be read. */
export async function request(path, method = "GET", signal = AbortSignal.timeout(PATIENCE_MS), body = undefined) {
  const token = sessionStorage.getItem("token");
  if (!/^\w+$/.test(token ?? "")) throw new Error(NO_TOKEN);
  let response;
  try {
    response = await fetch(`v1/${path}`, { method, headers: { Authorization: `Bearer ${token}` }, signal, body });
  } catch {
    throw new Error("The peer does not answer. It may have stopped or updated itself. Open Quarry Commons again, or run “quarry page”.");
  }
  if (!response.ok) throw new Error(response.status === 401 ? NO_TOKEN : (await response.json()).message);
  return response;
}

export const call = async (path, method) => (await request(path, method)).json();
