"""A client's certificates, and the certificates that it must not trust."""

import re
from dataclasses import dataclass
from os import PathLike
from pathlib import Path

from cryptography import x509

from ._errors import Invalid

# Each certificate's issuer and serial number.
Revoked = frozenset[tuple[x509.Name, int]]

_LIST = re.compile(rb"-----BEGIN X509 CRL-----.*?-----END X509 CRL-----", re.DOTALL)


@dataclass(frozen=True)
class Tls:
    """The paths of PEM files. They are read whenever a node is first called.

    Revocation lists may be in `ca` or in `crl`, which need not exist. A client in use reads them every second.
    """

    ca: str | PathLike[str]
    cert: str | PathLike[str]
    key: str | PathLike[str]
    crl: str | PathLike[str] | None = None

    @staticmethod
    def in_folder(folder: str | PathLike[str], name: str) -> "Tls":
        """As `stratum certs client NAME` leaves them."""
        files = ["ca.pem", f"{name}.pem", f"{name}.key", "ca.crl"]
        return Tls(*(Path(folder, file) for file in files))


class Revocations:
    """All that the lists have ever held, since an older list must not make a stolen key work again.

    No signature is checked: the files are trusted as the authority's own is.
    """

    def __init__(self, tls: Tls) -> None:
        self._tls = tls
        self._lists: list[bytes] = []
        self._revoked: Revoked = frozenset()

    def read(self) -> Revoked:
        ca, crl = self._tls.ca, self._tls.crl
        try:
            lists = _lists_in(ca, at_least=0)
            if crl is not None and Path(crl).exists():
                lists += _lists_in(crl, at_least=1)
            for parsed in (x509.load_pem_x509_crl(it) for it in lists if it not in self._lists):
                issuer = parsed.issuer
                self._revoked |= {(issuer, it.serial_number) for it in parsed}
        except (ValueError, x509.InvalidVersion) as error:
            raise Invalid(f"cannot use the revocation lists in {ca} and {crl}: {error}") from None
        self._lists = lists
        return self._revoked


def _lists_in(file: str | PathLike[str], at_least: int) -> list[bytes]:
    text = Path(file).read_bytes()
    lists = _LIST.findall(text)
    if len(lists) < at_least or text.count(b"X509 CRL-----") != 2 * len(lists):
        raise ValueError(f"{file} is empty, cut short or not PEM")
    return lists
