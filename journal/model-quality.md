# Model quality at 6a1ceb8

The full comparisons of the first release, with static labels and banks cut by Louvain communities.
Figures are means of five seeds with 95% intervals, after 40 rounds. Every federated method is adapted
to the bank. They have not been repeated since the weights became square roots; docs/model.md has the
current figures. The code of the robust rules, the GCNs and local training is only in that commit.

## Clean data

There are 20 banks. The trees are gradient-boosted and trained on all banks' pooled rows, each row
computed from what its bank can see.

| Method | Economy generator | amlsim_fanin | tolokers |
|---|---|---|---|
| **fedspectra** | 0.784 ± 0.041 | 0.872 ± 0.021 | 0.560 ± 0.029 |
| fedspectra without adaptation | 0.777 ± 0.040 | 0.871 ± 0.018 | 0.537 ± 0.028 |
| Trees on two-hop aggregates | 0.613 ± 0.042 | 0.865 ± 0.019 | 0.567 ± 0.021 |
| The same with nearby labels | 0.673 ± 0.015 | 0.868 ± 0.018 | 0.578 ± 0.015 |
| Each bank alone, best of 3 checkpoints | 0.554 ± 0.076 | 0.790 ± 0.048 | 0.504 ± 0.034 |
| Trees on features only | 0.045 ± 0.004 | 0.056 ± 0.003 | 0.423 ± 0.019 |
| fedspectra over trees, paired by seed | 1.280 ± 0.080 | 1.008 ± 0.019 | 0.988 ± 0.020 |
| Mean per bank: fedspectra, trees | 0.775, 0.615 | 0.756, 0.749 | 0.502, 0.507 |

The federated model is well above the trees on the economy generator, level with them on
amlsim_fanin, and **1% below them on tolokers**, which is within the interval.

## One corrupted bank

The largest of 20 banks has a fault at a rate of 50%, from its second snapshot unless stated. In
the poisoning cases every row of the largest bank has a wrong join, and that bank has on average
43% (economy) or 59% (amlsim_fanin) of the accounts. All methods train the same network, and
**none repairs its graph**. The oracle is FedAvg without the corrupted bank.

AUPRC of the healthy banks, as a percentage of the oracle's:

| Case | Oracle AUPRC | **fedspectra** | FedAvg | FedSDR weights | Median | Trimmed mean | Krum | Alone | Features only |
|---|---|---|---|---|---|---|---|---|---|
| Economy, phantoms | 0.775 ± 0.033 | 99.7 ± 1.0 | 99.7 ± 1.0 | 99.0 ± 1.4 | 98.2 ± 1.9 | 99.0 ± 1.2 | 81.6 ± 10.0 | 71.4 ± 5.6 | 6.0 ± 0.5 |
| Economy, duplicates | 0.775 ± 0.033 | 99.8 ± 0.9 | 101.0 ± 0.7 | 99.8 ± 0.9 | 99.1 ± 1.3 | 99.9 ± 0.8 | 83.4 ± 6.4 | 71.4 ± 5.6 | 6.0 ± 0.5 |
| Economy, drops | 0.775 ± 0.033 | 99.7 ± 1.0 | 100.8 ± 0.8 | 99.7 ± 0.9 | 98.8 ± 1.3 | 99.7 ± 1.0 | 86.5 ± 5.0 | 71.4 ± 5.6 | 6.0 ± 0.5 |
| Economy, wrong join from the start | 0.775 ± 0.033 | 99.6 ± 1.1 | 100.2 ± 1.0 | 99.5 ± 0.8 | 98.3 ± 1.7 | 99.4 ± 1.0 | 85.7 ± 8.1 | 71.4 ± 5.6 | 6.0 ± 0.5 |
| amlsim_fanin, phantoms | 0.872 ± 0.026 | 99.9 ± 0.3 | 100.1 ± 0.3 | 100.1 ± 0.6 | 99.1 ± 0.3 | 99.8 ± 0.4 | 96.8 ± 0.4 | 89.9 ± 4.3 | 6.6 ± 0.7 |
| tolokers, phantoms | 0.549 ± 0.044 | 100.1 ± 1.0 | 100.2 ± 1.5 | 98.6 ± 1.4 | 98.8 ± 2.7 | 99.3 ± 0.9 | 89.5 ± 4.3 | 92.2 ± 4.3 | 77.6 ± 4.7 |
| Poisoning: economy, 6 banks | 0.753 ± 0.106 | 100.2 ± 1.7 | 98.4 ± 3.5 | 99.9 ± 3.2 | 98.1 ± 3.4 | 99.7 ± 2.6 | 93.4 ± 6.9 | 88.9 ± 4.9 | 5.9 ± 1.6 |
| Poisoning: amlsim_fanin, 5 banks | 0.859 ± 0.069 | 99.3 ± 2.1 | 98.7 ± 1.3 | 100.1 ± 1.6 | 100.1 ± 2.3 | 100.6 ± 2.1 | 99.5 ± 2.4 | 96.5 ± 2.4 | 7.3 ± 1.2 |

- One corrupted bank in 20 does the healthy banks no measurable harm under FedAvg either.
- A dominant bank does. Under FedAvg the shared model loses 3.9% (economy) and 3.2% (amlsim_fanin)
  against the oracle's; with the weighting it gains 0.7% and loses 0.9%. Adaptation wins back more
  than half of FedAvg's loss, so the differences in the table are within the intervals.

AUPRC of the corrupted bank. The intervals are wide because each seed has another bank:

| Case | Oracle | **fedspectra** | FedAvg | FedSDR weights | Median | Trimmed mean | Krum | Alone | Features only |
|---|---|---|---|---|---|---|---|---|---|
| Economy, phantoms | 0.42 ± 0.24 | 0.39 ± 0.24 | 0.51 ± 0.24 | 0.45 ± 0.24 | 0.43 ± 0.25 | 0.45 ± 0.25 | 0.34 ± 0.20 | 0.39 ± 0.17 | 0.04 ± 0.01 |
| Economy, duplicates | 0.72 ± 0.19 | 0.72 ± 0.19 | 0.73 ± 0.19 | 0.73 ± 0.20 | 0.73 ± 0.20 | 0.73 ± 0.20 | 0.65 ± 0.23 | 0.62 ± 0.20 | 0.04 ± 0.01 |
| Economy, drops | 0.46 ± 0.22 | 0.46 ± 0.21 | 0.47 ± 0.22 | 0.46 ± 0.22 | 0.47 ± 0.22 | 0.47 ± 0.23 | 0.40 ± 0.24 | 0.36 ± 0.23 | 0.04 ± 0.01 |
| Economy, wrong join from the start | 0.43 ± 0.24 | 0.42 ± 0.23 | 0.45 ± 0.26 | 0.43 ± 0.24 | 0.42 ± 0.21 | 0.44 ± 0.23 | 0.35 ± 0.14 | 0.33 ± 0.16 | 0.04 ± 0.01 |
| amlsim_fanin, phantoms | 0.71 ± 0.37 | 0.70 ± 0.37 | 0.72 ± 0.37 | 0.72 ± 0.37 | 0.68 ± 0.36 | 0.71 ± 0.36 | 0.67 ± 0.37 | 0.67 ± 0.39 | 0.04 ± 0.03 |
| tolokers, phantoms | 0.34 ± 0.32 | 0.34 ± 0.31 | 0.34 ± 0.32 | 0.33 ± 0.34 | 0.29 ± 0.33 | 0.32 ± 0.34 | 0.27 ± 0.34 | 0.36 ± 0.30 | 0.29 ± 0.30 |
| Poisoning: economy, 6 banks | 0.06 ± 0.03 | 0.07 ± 0.03 | 0.11 ± 0.06 | 0.10 ± 0.05 | 0.08 ± 0.03 | 0.10 ± 0.05 | 0.05 ± 0.01 | 0.11 ± 0.05 | 0.04 ± 0.02 |
| Poisoning: amlsim_fanin, 5 banks | 0.60 ± 0.09 | 0.61 ± 0.08 | 0.66 ± 0.09 | 0.66 ± 0.08 | 0.64 ± 0.10 | 0.66 ± 0.08 | 0.61 ± 0.10 | 0.65 ± 0.09 | 0.05 ± 0.01 |

Downweighting costs the corrupted bank itself, because the shared model no longer fits its broken
graph. Adaptation wins back a part, and the rest is the job of [repair](../docs/repair.md).

## FedSDR's protocol

Each graph is split into Louvain clients (10, 50 and 20), cross-client edges are dropped, and half
of each client's edges are replaced by random ones. Accuracy is at the best validation round.
fedspectra uses its defaults, the shared model and no repair.

| Accuracy, % | PubMed | Coauthor-CS | Actor |
|---|---|---|---|
| **fedspectra** | 86.6 ± 0.5 | 92.7 ± 0.3 | 34.7 ± 0.9 |
| fedspectra, last round | 86.0 ± 0.4 | 92.7 ± 0.3 | 34.3 ± 0.6 |
| fedspectra, last round, adapted | 86.4 ± 0.2 | 92.7 ± 0.3 | 34.1 ± 1.2 |
| fedspectra without any edges | 87.0 ± 0.4 | 92.9 ± 0.3 | 36.3 ± 0.9 |
| FedSDR, as published (quoted second-hand) | 82.57 | 82.29 | 32.36 |
| FedSDR, our implementation | 78.0 ± 0.4 | 77.5 ± 1.0 | 27.9 ± 1.2 |
| FedAvg with the same GCN | 78.1 ± 0.3 | 75.8 ± 1.1 | 27.5 ± 1.2 |

The lead comes from the features and each client's class frequencies: the same model does as well
or better without the corrupted edges. Our implementation of FedSDR follows its formulas with usual
GCN settings, untuned, and stays 4 to 5 points below the published figures. The data is from Namata
et al. (PubMed), Shchur et al. (Coauthor-CS), and Tang et al. and Pei et al. (Actor).
