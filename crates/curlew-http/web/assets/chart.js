// A line plot of an activity series. The pointer or the arrow keys select an interval, whose values
// the legend shows.

import { createElement, createSvgElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";

/** @import { ActivityInterval, ActivitySeries } from "./api.js" */

/**
 * @typedef {object} Line
 * @property {string} label
 * @property {string} className
 * @property {(interval: ActivityInterval) => number | null} getValue
 */

const HEIGHT = 168;
const MARGIN = { top: 8, right: 6, bottom: 22, left: 56 };
const MAX_GRID_STEP_COUNT = 4;
const TIME_STEPS_MS = [1, 2, 10, 20, 60, 240, 480, 720].map((minutes) => minutes * 60_000);
const TIME_LABEL_WIDTH = 70;

/** Returns the smallest of 1, 2, 5, 10, 20, ... that is at least `value`. @param {number} value */
function roundUpStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10) * magnitude;
}

export class Chart {
  /** @type {ActivitySeries} */
  #series = { interval_ms: 1000, capacity: 2, age_ms: 0, intervals: [] };
  /** The end of the last interval. */
  #endUnixMs = 0;
  /** The selected interval, counted back from the last one. */
  #selectedAge = 0;
  #legend = createElement("ul", { class: "legend" });
  #plot = createSvgElement("svg", { height: HEIGHT, role: "img", tabindex: 0 });
  #lines;
  #formatValue;

  /** @param {HTMLElement} container @param {Line[]} lines @param {(value: number) => string} formatValue */
  constructor(container, lines, formatValue) {
    this.#lines = lines;
    this.#formatValue = formatValue;
    container.append(this.#legend, this.#plot);
    new ResizeObserver(() => this.#render()).observe(container);
    container.addEventListener("pointermove", ({ clientX }) => {
      const distance = this.#plot.getBoundingClientRect().left + this.#getX(0) - clientX;
      this.#selectInterval(Math.round(distance / (this.#getX(0) - this.#getX(1))));
    });
    container.addEventListener("keydown", ({ key }) => {
      if (key === "ArrowLeft") this.#selectInterval(this.#selectedAge + 1);
      if (key === "ArrowRight") this.#selectInterval(this.#selectedAge - 1);
    });
    container.addEventListener("pointerleave", () => this.#selectInterval(0));
    container.addEventListener("focusout", () => this.#selectInterval(0));
  }

  /** @param {ActivitySeries} series */
  setSeries(series) {
    this.#series = series;
    this.#endUnixMs = Date.now() - series.age_ms;
    this.#selectInterval(this.#selectedAge);
  }

  /** @param {number} age */
  #selectInterval(age) {
    this.#selectedAge = Math.max(0, Math.min(age, this.#series.intervals.length - 1));
    this.#render();
  }

  /** @param {number} age The number of intervals before the last one. */
  #getX(age) {
    const right = this.#plot.clientWidth - MARGIN.right;
    return right - (age / (this.#series.capacity - 1)) * (right - MARGIN.left);
  }

  /** Returns the values of `line`, the latest first. @param {Line} line */
  #listValues(line) {
    return this.#series.intervals.map(line.getValue).reverse();
  }

  #render() {
    if (this.#plot.clientWidth === 0) return;
    const values = this.#lines.flatMap((line) => this.#listValues(line));
    const maximum = Math.max(1, ...values.map((value) => value ?? 0));
    const step = roundUpStep(maximum / MAX_GRID_STEP_COUNT);
    const stepCount = Math.ceil(maximum / step);
    const bottom = HEIGHT - MARGIN.bottom;
    /** @param {number} value */
    const getY = (value) => bottom - (value / (step * stepCount)) * (bottom - MARGIN.top);
    const grid = Array.from({ length: stepCount + 1 }, (_, index) => {
      const y = getY(index * step);
      const label = index === 0 ? "0" : this.#formatValue(index * step);
      return [
        createSvgElement("path", { class: "grid", d: `M${MARGIN.left} ${y}H${this.#getX(0)}` }),
        createSvgElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, label),
      ];
    });
    const cursor = `M${this.#getX(this.#selectedAge)} ${MARGIN.top}V${bottom}`;
    this.#plot.replaceChildren(
      ...grid.flat(),
      ...this.#createTimeLabels(),
      ...this.#lines.map((line) => this.#createPath(line, getY)).reverse(),
      createSvgElement("path", { class: "cursor", d: this.#selectedAge > 0 ? cursor : "" }),
    );
    this.#renderLegend();
  }

  /** @param {Line} line @param {(value: number) => number} getY */
  #createPath(line, getY) {
    const commands = this.#listValues(line).map((value, age, values) => {
      if (value === null) return "";
      const point = `${this.#getX(age).toFixed(1)} ${getY(value).toFixed(1)}`;
      // A segment of length 0 draws an isolated value as a dot.
      return typeof values[age - 1] === "number" ? `L${point}` : `M${point}h0`;
    });
    return createSvgElement("path", { class: `line ${line.className}`, d: commands.join("") });
  }

  #createTimeLabels() {
    const { interval_ms, capacity } = this.#series;
    const rangeMs = interval_ms * (capacity - 1);
    const minimumStepMs = (rangeMs * TIME_LABEL_WIDTH) / (this.#getX(0) - MARGIN.left);
    const stepMs = TIME_STEPS_MS.find((candidate) => candidate >= minimumStepMs) ?? rangeMs;
    const labels = [];
    for (let ageMs = this.#endUnixMs % stepMs; ageMs <= rangeMs; ageMs += stepMs) {
      const position = { x: this.#getX(ageMs / interval_ms), y: HEIGHT - 4 };
      const text = formatTime(this.#endUnixMs - ageMs).slice(0, 5);
      labels.push(createSvgElement("text", { ...position, "text-anchor": "middle" }, text));
    }
    return labels;
  }

  #renderLegend() {
    const entries = this.#lines.map((line) => {
      const value = this.#listValues(line)[this.#selectedAge] ?? null;
      const text = createElement("b", {}, value === null ? "–" : this.#formatValue(value));
      return createElement("li", { class: line.className }, `${line.label} `, text);
    });
    const { interval_ms } = this.#series;
    const endUnixMs = this.#endUnixMs - this.#selectedAge * interval_ms;
    const bounds = interval_ms > 1000 ? [endUnixMs - interval_ms, endUnixMs] : [endUnixMs];
    const hasInterval = this.#series.intervals.length > 0;
    const time = hasInterval ? bounds.map(formatTime).join(" to ") : "no full interval yet";
    updateChildren(this.#legend, ...entries, createElement("li", { class: "time" }, time));
    const readings = entries.map((entry) => entry.textContent).join(", ");
    this.#plot.setAttribute("aria-label", `Plot, ${time}: ${readings}. Arrow keys move in time.`);
  }
}
