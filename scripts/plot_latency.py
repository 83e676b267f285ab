#!/usr/bin/env python3
"""Draws docs/latency.svg from docs/latency.csv. Run it from the repository's root."""

import csv
import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

SIZE = 'width="730" height="380"'
LEFT, RIGHT, TOP, BOTTOM = 60, 690, 40, 330
RATE_RANGE, LATENCY_RANGE = (4_000, 65_000), (10, 4000)
COLORS = ["#0072b2", "#777777", "#d55e00", "#009e73"]


def scale_value(value: float, value_range: tuple[int, int], start: int, end: int) -> float:
    low, high = value_range
    return round(start + (end - start) * math.log(value / low) / math.log(high / low), 1)


def get_x(rate: float) -> float:
    return scale_value(rate, RATE_RANGE, LEFT, RIGHT)


def get_y(latency: float) -> float:
    return scale_value(latency, LATENCY_RANGE, BOTTOM, TOP)


def draw_axes() -> Iterator[str]:
    for rate in (5_000, 10_000, 20_000, 40_000, 60_000):
        yield f'<path d="M{get_x(rate)} {TOP}V{BOTTOM}" stroke="#e5e5e5"/>'
        yield f'<text x="{get_x(rate)}" y="{BOTTOM + 18}" text-anchor="middle">{rate:,}</text>'
    for latency in (10, 30, 100, 300, 1000, 3000):
        color = "#555555" if latency == 100 else "#e5e5e5"
        yield f'<path d="M{LEFT} {get_y(latency)}H{RIGHT}" stroke="{color}"/>'
        yield f'<text x="{LEFT - 6}" y="{get_y(latency) + 4}" text-anchor="end">{latency:,}</text>'
    yield f'<text x="{(LEFT + RIGHT) / 2}" y="{BOTTOM + 40}" text-anchor="middle">offered edits per second</text>'
    yield f'<text transform="translate(16 {(TOP + BOTTOM) / 2}) rotate(-90)" text-anchor="middle">p99, ms</text>'


def draw_system(index: int, name: str, latencies_by_rate: dict[int, list[float]]) -> Iterator[str]:
    """Draws each run as a point, and a line through the medians."""
    color, points = COLORS[index], []
    for rate, latencies in sorted(latencies_by_rate.items()):
        points.append(f"{get_x(rate)},{get_y(statistics.median(latencies))}")
        for latency in latencies:
            yield f'<circle cx="{get_x(rate)}" cy="{get_y(latency)}" r="3" fill="{color}"/>'
    yield f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}" stroke-width="2"/>'
    yield f'<text x="{LEFT + 160 * index}" y="24" fill="{color}" font-weight="bold">{name}</text>'


def main() -> None:
    systems: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    with open("docs/latency.csv", newline="") as source:
        for row in csv.DictReader(source):
            systems[row["system"]][int(row["offered_per_second"])].append(float(row["p99_ms"]))
    with open("docs/latency.svg", "w") as output:
        print(f'<svg xmlns="http://www.w3.org/2000/svg" {SIZE} font-family="sans-serif" font-size="13">', file=output)
        print(f'<rect {SIZE} fill="white"/>', *draw_axes(), sep="\n", file=output)
        for index, (name, latencies_by_rate) in enumerate(systems.items()):
            print(*draw_system(index, name, latencies_by_rate), sep="\n", file=output)
        print("</svg>", file=output)


if __name__ == "__main__":
    main()
