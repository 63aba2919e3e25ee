import { defineConfig } from "vitest/config";

export default defineConfig(({ mode }) => ({
  test: {
    include: mode === "benchmark" ? ["benchmarks/*.benchmark.ts"] : ["tests/**/*.test.ts"],
    // Each browser test file runs its own servers, and two cores must be enough.
    fileParallelism: false,
    testTimeout: 180_000,
    hookTimeout: 180_000,
    restoreMocks: true,
    unstubGlobals: true,
  },
}));
