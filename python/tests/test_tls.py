"""The verification of certificates is the same in every version of Python."""

import ssl

import pytest

from bursa._tls import create_tls_context


def test_the_strict_default_of_python_3_13_is_cleared(monkeypatch: pytest.MonkeyPatch) -> None:
    default_context = ssl.create_default_context()
    default_context.verify_flags |= ssl.VERIFY_X509_STRICT
    monkeypatch.setattr(ssl, "create_default_context", lambda **_: default_context)
    context = create_tls_context(None, [])
    assert not context.verify_flags & ssl.VERIFY_X509_STRICT
    assert (context.verify_mode, context.check_hostname) == (ssl.CERT_REQUIRED, True)
