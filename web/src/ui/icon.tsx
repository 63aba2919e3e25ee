const PATHS = {
  ballot: "M4 13h16v7H4zM8 13V4h8v9M10.5 8.5h3",
  check: "M5 12.5l4.5 4.5L19 7.5",
  clock: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18zM12 7v5l3 2",
  lock: "M5 11h14v9H5zM8 11V8a4 4 0 0 1 8 0v3",
  warning: "M12 4L2.5 20h19zM12 10v4M12 17v.01",
};

export type IconName = keyof typeof PATHS;

/** A decorative icon. The text beside it carries the meaning. */
export function Icon({ name }: { name: IconName }) {
  return (
    <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
      <path d={PATHS[name]} />
    </svg>
  );
}
