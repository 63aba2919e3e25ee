"""Draw the plots of docs/performance.md from benchmarks/results. Requires matplotlib."""

import csv
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

RESULTS_DIRECTORY = Path(__file__).parent / "results"
IMAGE_DIRECTORY = Path(__file__).parent.parent / "docs" / "images"
# The start, the duration and the label of each fault.
FAULTS = ((72, 25, "region killed"), (112, 8, "leader killed"))


def plot_percentiles(file_name: str, x_column: str, marker: str) -> Axes:
    """Return axes with the p50 and p99 columns of `file_name` against `x_column`."""
    with (RESULTS_DIRECTORY / file_name).open(newline="") as stream:
        rows = [row for row in csv.DictReader(stream) if row["p99_s"]]
    axes = Figure(figsize=(7, 3.2), layout="constrained").subplots()
    for name in ("p99", "p50"):
        latencies_s = [float(row[f"{name}_s"]) for row in rows]
        axes.plot([int(row[x_column]) for row in rows], latencies_s, marker=marker, label=name)
    axes.set_ylabel("Cast to answer, s")
    axes.grid(alpha=0.3)
    return axes


def main() -> None:
    axes = plot_percentiles("load.csv", "ballots_per_minute", "o")
    axes.set(xlabel="Offered ballots a minute", ylim=(0, 10))
    axes.legend()
    axes.figure.savefig(IMAGE_DIRECTORY / "latency-by-load.png")

    axes = plot_percentiles("region_loss.csv", "second", "")
    for start_s, duration_s, name in FAULTS:
        axes.axvspan(start_s, start_s + duration_s, color="gray", alpha=0.2)
        axes.text(start_s + duration_s / 2, 0.2, name, ha="center")
    axes.set(xlabel="Second of the cast", xlim=(35, 129), ylim=(0, 8))
    axes.legend()
    axes.figure.savefig(IMAGE_DIRECTORY / "latency-through-region-loss.png")


if __name__ == "__main__":
    main()
