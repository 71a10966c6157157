#!/usr/bin/env python3
"""Draws the plot of journal/many-machines.md from timeline.csv beside this script. Needs Matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

DIRECTORY = Path(__file__).parent
WINDOW_SECONDS = 10

with open(DIRECTORY / "timeline.csv", newline="") as file:
    rows = list(csv.DictReader(file))
edges = [int(row["second"]) for row in rows]
edges.append(edges[-1] + WINDOW_SECONDS)

figure, axes = plt.subplots(figsize=(12, 3.6), layout="constrained")
for column, label in (("p99_ms", "p99"), ("p50_ms", "median")):
    axes.stairs([int(row[column]) for row in rows], edges, baseline=None, linewidth=2, label=label)
axes.axhline(250, color="black", linestyle="--", linewidth=1, label="target for p99")
for start, end, label in (
    (20, 92, "MERGE, with a worker killed and one paused"),
    (150, 160, "400 queries/s"),
    (200, 201, "16 nodes killed"),
):
    axes.axvspan(start, end, color="gray", alpha=0.2)
    axes.text(start + 2, 6000, label)
axes.set(xlabel="second of arrival", ylabel="dashboard latency, ms", yscale="log", ylim=(6, 10_000))
axes.legend(loc="lower right", ncols=3)
figure.savefig(DIRECTORY / "timeline.png", dpi=80)
