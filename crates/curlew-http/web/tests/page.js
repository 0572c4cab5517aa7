// What a user does on the page.

import assert from "node:assert/strict";

import axe from "axe-core";

/** @import { Locator, Page } from "playwright-core" */

/** Bounds every wait, so that a broken test fails instead of hanging. */
export const TIMEOUT_MS = 120_000;

/** @param {Locator} locator @param {string | RegExp} text */
export function waitForText(locator, text) {
  return locator.filter({ hasText: text }).first().waitFor();
}

/** @param {Page} page @param {string} label */
export function getFigure(page, label) {
  return page.locator("#figures > div", { has: page.getByText(label, { exact: true }) });
}

/**
 * Returns the height of the first line of the plot `id`. Each refresh replaces the line's element,
 * and a removed one has the height 0, so one call in the browser both selects and measures it.
 * @param {Page} page @param {string} id
 */
export function measurePlotHeight(page, id) {
  return page.locator(`#${id}`).evaluate((plot) => {
    const line = /** @type {SVGPathElement} */ (plot.querySelector(".line.primary"));
    return line.getBBox().height;
  });
}

/** @param {Page} page @param {"Position" | "Payment ID"} kind @param {string} text */
export async function submitLookup(page, kind, text) {
  await page.keyboard.press("Escape");
  await page.getByLabel("Look up by").selectOption(kind);
  await page.getByLabel("Position or payment ID").fill(text);
  await page.keyboard.press("Enter");
}

/** Checks the accessibility rules of axe-core, in both colour schemes. @param {Page} page */
export async function assertAccessible(page) {
  await page.evaluate(axe.source);
  for (const colorScheme of /** @type {const} */ (["dark", "light"])) {
    await page.emulateMedia({ colorScheme });
    /** @type {axe.AxeResults} */
    const { violations } = await page.evaluate("axe.run({ preload: false })");
    const actual = violations.map(({ id, nodes }) => `${id}: ${nodes[0]?.html}`);
    assert.deepEqual(actual, [], colorScheme);
  }
}
