import { availableParallelism } from "node:os";
import { defineConfig } from "vitest/config";

export default defineConfig(({ mode }) => ({
  test: {
    include: mode === "benchmark" ? ["benchmarks/*.benchmark.ts"] : ["tests/**/*.test.ts"],
    // Each browser test file runs its own servers and its own browser.
    maxWorkers: mode === "benchmark" ? 1 : Math.ceil(availableParallelism() / 4),
    testTimeout: 180_000,
    hookTimeout: 180_000,
    expect: { poll: { timeout: 60_000 } },
    restoreMocks: true,
    unstubGlobals: true,
  },
}));
