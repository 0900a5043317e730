"""A seeded generator of one payment graph that is cut into banks.

for bank in generate_consortium(GenerationSettings(bank_count=400, seed=1)):
    for snapshot in bank.snapshots:
        print(snapshot.transfers.height, snapshot.fault)
"""

from fedspectra.simulation.generation.consortium import generate_consortium
from fedspectra.simulation.generation.settings import GenerationSettings

__all__ = ["GenerationSettings", "generate_consortium"]
