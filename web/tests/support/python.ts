/** Runs the project's Python: $RUVERA_PYTHON, or the one in .venv. */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

export const REPOSITORY_DIRECTORY = join(import.meta.dirname, "../../..");
const PYTHON = process.env.RUVERA_PYTHON ?? join(REPOSITORY_DIRECTORY, ".venv/bin/python");

function getProcessOptions(checkoutDirectory: string) {
  return {
    cwd: REPOSITORY_DIRECTORY,
    env: { ...process.env, PYTHONPATH: join(checkoutDirectory, "src") },
  };
}

/** Returns the output of the `ruvera` command, or throws if it exits with an error. */
export async function runRuvera(
  commandArguments: string[],
  checkoutDirectory = REPOSITORY_DIRECTORY,
): Promise<string> {
  const options = getProcessOptions(checkoutDirectory);
  return (await promisify(execFile)(PYTHON, ["-m", "ruvera", ...commandArguments], options)).stdout;
}

/** Starts a Python module that exchanges one JSON value on each line of stdin and stdout. */
export function startPythonModule(
  name: string,
  moduleArguments: (number | string)[],
  checkoutDirectory = REPOSITORY_DIRECTORY,
) {
  const child = spawn(PYTHON, ["-m", name, ...moduleArguments.map(String)], {
    ...getProcessOptions(checkoutDirectory),
    stdio: ["pipe", "pipe", "inherit"],
  });
  const exit = once(child, "exit");
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  return {
    sendValue(value: unknown): void {
      child.stdin.write(`${JSON.stringify(value)}\n`);
    },
    async receiveValue<T>(): Promise<T> {
      const line = await lines.next();
      if (line.done) throw new Error(`${name} has exited`);
      return JSON.parse(line.value) as T;
    },
    async stop(): Promise<void> {
      child.stdin.end();
      await exit;
      if (child.exitCode !== 0)
        throw new Error(`${name} exited with code ${String(child.exitCode)}`);
    },
  };
}
