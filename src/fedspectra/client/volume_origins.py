"""Lets the bank's two clients report `relative_volume` from one origin."""

from msgspec.structs import replace

from fedspectra.protocol.signature import ScoreReport, Signature, round_signature

_VOLUME, _ORIGIN = "relative_volume", "volume_origin"


class SharedOrigin:
    """Converts this client's volumes to the origin of the other client's reports.

    The detector takes a report with another origin for an unchanged volume.
    """

    def __init__(self) -> None:
        self._conversion: tuple[float, float, float] | None = None
        """This client's origin, the published one, and the difference of their volumes."""

    def observe_scores(self, own: Signature, published: Signature) -> None:
        """Record that the other client has `published` its scores of the export that has `own`."""
        if {_VOLUME, _ORIGIN} <= own.keys() & published.keys():
            self._conversion = own[_ORIGIN], published[_ORIGIN], published[_VOLUME] - own[_VOLUME]

    def convert_report(self, report: ScoreReport) -> ScoreReport:
        """Return `report` with its volumes measured from the published origin, if that is known."""
        repaired = report.repaired_scores and self._convert_scores(report.repaired_scores)
        return replace(report, scores=self._convert_scores(report.scores), repaired_scores=repaired)

    def _convert_scores(self, scores: Signature) -> Signature:
        if self._conversion is None or scores.get(_ORIGIN) != self._conversion[0]:
            return scores
        _, origin, offset = self._conversion
        return scores | round_signature({_VOLUME: scores[_VOLUME] + offset, _ORIGIN: origin})
