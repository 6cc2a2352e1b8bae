"""Verification of the nodes' certificates."""

import ssl
from collections.abc import Iterable
from pathlib import Path


def create_tls_context(ca_file: str | Path | None, removed_nodes: Iterable[int]) -> ssl.SSLContext:
    """Return a context that trusts `ca_file`, but not the certificates of `removed_nodes`."""
    removed_names = {f"node-{node}.bursa.invalid": node for node in removed_nodes}

    class NodeConnection(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            for entry in (self.getpeercert() or {}).get("subjectAltName", ()):
                if (node := removed_names.get(str(entry[1]))) is not None:
                    raise ssl.SSLCertVerificationError(
                        f"the certificate is that of removed node {node}"
                    )

    context = ssl.create_default_context(cafile=ca_file)
    # Python 3.13 sets it, and then refuses CAs that `rotate-ca` and the other clients accept.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.sslobject_class = NodeConnection
    return context
