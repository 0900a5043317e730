"""The GNN, local training and inference."""

from fedspectra.learning.architectures import register_architecture
from fedspectra.learning.inference import predict_accounts, predict_scores
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.model import create_initial_parameters
from fedspectra.learning.network import Block, Network, NetworkShape
from fedspectra.learning.training import TrainingResult, adapt_parameters, train_update

__all__ = [
    "Block",
    "LinkScorer",
    "Network",
    "NetworkShape",
    "TrainingResult",
    "adapt_parameters",
    "create_initial_parameters",
    "predict_accounts",
    "predict_scores",
    "register_architecture",
    "train_update",
]
