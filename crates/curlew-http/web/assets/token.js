// The viewer token, and why a link does not work.

import { formatDateTime } from "./format.js";

const TOKEN_KEY = "curlew-viewer-token";
const VIEWER_TOKEN_PATTERN = /curlew_viewer_(\d+)_[0-9a-f]{64}/;

/** @typedef {[title: string, detail: string]} Explanation */

/** @type {Explanation} */
export const INVALID_LINK = [
  "The link is cut or altered.",
  "Copy it again, up to the 64 letters and digits at its end.",
];

/**
 * Keeps the viewer token in `text` until the tab closes, and returns whether there is one. An API
 * token is never kept: it could submit payments.
 * @param {string} text A terminal may have wrapped it.
 */
export function storeToken(text) {
  const token = VIEWER_TOKEN_PATTERN.exec(text.replace(/\s|%20/g, ""))?.[0];
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  return Boolean(token);
}

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Explains pasted `text` that has no viewer token. @param {string} text @returns {Explanation} */
export function explainInvalidInput(text) {
  if (/:\/\/|token=|viewer_/.test(text)) return INVALID_LINK;
  return ["Not a viewer link.", "This page takes only a link from “curlew web”, and no API token."];
}

/** Explains the server's 401 for `token`. @param {string} token @returns {Explanation} */
export function explainRejection(token) {
  const expiryUnixMs = 1000 * Number(VIEWER_TOKEN_PATTERN.exec(token)?.[1]);
  if (expiryUnixMs <= Date.now()) {
    return ["The link has expired.", `Its expiry time is ${formatDateTime(expiryUnixMs)}.`];
  }
  return ["The server rejects the link.", "It is altered, revoked, or for another server."];
}
