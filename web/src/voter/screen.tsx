import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { Icon, type IconName } from "../ui/icon.tsx";
import type { Tone } from "../ui/layout.tsx";
import { translate } from "../ui/translation.ts";

const STEP_COUNT = 4;

interface ScreenProps {
  title: string;
  step?: number;
  badge?: { tone: Tone; icon: IconName };
  children: ComponentChildren;
}

/** One state of the voter page. Its heading takes the focus, so a screen reader announces it. */
export function Screen({ title, step, badge, children }: ScreenProps) {
  const heading = useRef<HTMLHeadingElement>(null);
  useLayoutEffect(() => {
    document.title = `${title} · ${translate("site.name")}`;
    heading.current?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, [title]);
  return (
    <section class="card">
      {badge && (
        <div class={`badge ${badge.tone}`}>
          <Icon name={badge.icon} />
        </div>
      )}
      <div>
        {step && <p class="label">{translate("site.step", { step, count: STEP_COUNT })}</p>}
        <h1 id="title" ref={heading} tabIndex={-1}>
          {title}
        </h1>
      </div>
      {children}
    </section>
  );
}
