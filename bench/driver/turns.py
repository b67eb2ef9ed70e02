"""Alternation: contenders take turns, so that a drift in the machine's speed touches them all alike."""

from collections import defaultdict


def in_turn(entrants, round_number):
    """Who goes first rotates."""
    first = round_number % len(entrants)
    return entrants[first:] + entrants[:first]


def alternate(entrants, rounds, run):
    """`run(entrant)` returns figures by name. Returns samples[figure][entrant], the values of all rounds."""
    samples = defaultdict(lambda: defaultdict(list))
    for number in range(rounds):
        for entrant in in_turn(entrants, number):
            for figure, value in run(entrant).items():
                samples[figure][entrant].append(value)
    return samples
