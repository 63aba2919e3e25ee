import { useContext } from "preact/hooks";
import { Notice } from "../ui/layout.tsx";
import { formatDateTime, translate } from "../ui/translation.ts";
import { SessionContext } from "./screen.tsx";

export function GraceNotice() {
  const { period, closesAtS } = useContext(SessionContext).schedule;
  return period === "grace" ? (
    <Notice tone="warning" icon="clock">
      {translate("ballot.grace", { time: formatDateTime(closesAtS) })}
    </Notice>
  ) : null;
}
