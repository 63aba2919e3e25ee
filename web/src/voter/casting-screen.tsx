import { useEffect, useState } from "preact/hooks";
import type { CastProgress } from "../client/voter.ts";
import type { Stage } from "../protocol/device-step.ts";
import { Notice } from "../ui/layout.tsx";
import { translate } from "../ui/translation.ts";
import { useUnloadConfirmation, useWakeLock } from "./cast-hooks.ts";
import { OtherCodeButton, Screen } from "./screen.tsx";

const SLOW_HINT_DELAY_MS = 10_000;
const PHASES = ["connecting", "waiting", "sharing", "storing"] as const;
const STAGE_PHASES: Record<Stage, (typeof PHASES)[number]> = {
  idle: "connecting",
  joined: "waiting",
  dealt: "sharing",
  confirmed: "sharing",
  released: "storing",
  saved: "storing",
};
const WAIT_HINTS = {
  queued: "casting.queued",
  lobby: "casting.lobby",
  cluster: "casting.slow",
  outage: "casting.outage",
  set: "casting.lobby",
} as const;

function useIsSlow(): boolean {
  const [isSlow, setIsSlow] = useState(false);
  useEffect(() => {
    const timer = setTimeout(setIsSlow, SLOW_HINT_DELAY_MS, true);
    return () => {
      clearTimeout(timer);
    };
  }, []);
  return isSlow;
}

/** Shows no check mark, no green and no percentage: a voter could mistake them for success. */
export function CastingScreen({ stage, isConnected, waitReason }: CastProgress) {
  useUnloadConfirmation();
  useWakeLock();
  const isSlow = useIsSlow();
  const isQueued = waitReason === "queued";
  const currentPhase = isConnected && !isQueued ? STAGE_PHASES[stage] : "connecting";
  const hint = isSlow || isQueued ? WAIT_HINTS[waitReason ?? "cluster"] : "casting.duration";
  return (
    <Screen step={4} title={translate("casting.title")}>
      <Notice tone="warning" icon="clock">
        {translate("casting.warning")}
      </Notice>
      <ol class="phases">
        {PHASES.map((phase) => (
          <li key={phase} aria-current={phase === currentPhase ? "step" : undefined}>
            <span class={phase === currentPhase ? "spinner" : "marker"} />
            {translate(`casting.${phase}`)}
          </li>
        ))}
      </ol>
      <p class="hint" role="status">
        <span class="visually-hidden">{translate(`casting.${currentPhase}`)}. </span>
        {translate(hint)}
      </p>
    </Screen>
  );
}

export function LoadingScreen({ onCancel }: { onCancel: () => void }) {
  const isSlow = useIsSlow();
  return (
    <Screen step={1} title={translate("loading.title")}>
      <p class="pending">
        <span class="spinner" />
        {translate("loading.text")}
      </p>
      <p class="hint" role="status">
        {isSlow && translate("loading.slow")}
      </p>
      {isSlow && <OtherCodeButton onClick={onCancel} />}
    </Screen>
  );
}

export function OtherTabScreen({
  hasChoice,
  onTakeOver,
}: {
  hasChoice: boolean;
  onTakeOver: () => void;
}) {
  return (
    <Screen step={4} title={translate(hasChoice ? "casting.title" : "other_tab.title")}>
      <Notice tone="warning" icon="clock">
        {translate(hasChoice ? "other_tab.text" : "other_tab.unknown")}
      </Notice>
      <p class="pending">
        <span class="spinner" />
        {translate("other_tab.waiting")}
      </p>
      <button class="primary" onClick={onTakeOver}>
        {translate("other_tab.take_over")}
      </button>
    </Screen>
  );
}
