// A local cluster and a browser for the tests.

import { execFile } from "node:child_process";
import { existsSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

const REPOSITORY = path.resolve(import.meta.dirname, "../../../..");
const TARGET_DIRECTORY = path.resolve(REPOSITORY, process.env.CARGO_TARGET_DIR ?? "target");
export const EXECUTABLE = process.env.CURLEW ?? path.join(TARGET_DIRECTORY, "debug/curlew");

/** Runs `curlew` in the repository's root and returns its stdout. @param {...string} parameters */
export async function runCurlew(...parameters) {
  const { stdout } = await promisify(execFile)(EXECUTABLE, parameters, { cwd: REPOSITORY });
  return stdout.trim();
}

export class Cluster {
  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
  }

  static async create() {
    return new Cluster(await mkdtemp(path.join(tmpdir(), "curlew-web-")));
  }

  /** @param {...string} parameters */
  runCommand(...parameters) {
    return runCurlew(...parameters, "--cluster", this.getPath("cluster"));
  }

  /** @param {string} name */
  getPath(name) {
    return path.join(this.directory, name);
  }

  async destroy() {
    await this.runCommand("cluster", "down");
    await rm(this.directory, { recursive: true });
  }
}

/** Starts the browser that `CHROMIUM` names, or else the one on `PATH`. */
export function launchBrowser() {
  const candidates = (process.env.PATH ?? "")
    .split(path.delimiter)
    .flatMap((directory) =>
      ["chromium", "google-chrome"].map((name) => path.join(directory, name)),
    );
  const executablePath = process.env.CHROMIUM ?? candidates.find(existsSync);
  if (!executablePath) throw new Error("chromium is not on PATH, and CHROMIUM is not set");
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}
