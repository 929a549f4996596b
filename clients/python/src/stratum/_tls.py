"""A client's certificates, and the certificates that it must not trust."""

import contextlib
import math
import re
import ssl
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from os import PathLike
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

from ._errors import Invalid

# Each certificate's issuer and serial number.
Revoked = frozenset[tuple[x509.Name, int]]

_LIST = re.compile(rb"-----BEGIN X509 CRL-----.*?-----END X509 CRL-----", re.DOTALL)


@dataclass(frozen=True)
class Tls:
    """The paths of PEM files. A client in use reads them every second, so they may be replaced at any time.

    Revocation lists may be in `ca` or in `crl`, which need not exist.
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


@dataclass(frozen=True)
class Trust:
    """What the files held at one time."""

    pems: list[bytes]
    """The authorities, the key and the certificate."""
    context: ssl.SSLContext
    revoked: Revoked

    def is_revoked(self, own: x509.Certificate, shown: list[bytes]) -> bool:
        """Whether it is, or any above it among the authorities and those `shown`, which are in DER."""
        others = set(_parse_all(shown + self.context.get_ca_certs(binary_form=True)))
        level = {own}
        while level:
            if any((it.issuer, _unsigned(it.serial_number)) in self.revoked for it in level):
                return True
            issuers = {it for it in others if any(_has_issued(it, below) for below in level)}
            others -= issuers
            # A root cannot revoke itself, and may have the serial number of something that it issued.
            level = {it for it in issuers if not _has_issued(it, it)}
        return False

    def end_of_chain(self, verified: list[bytes]) -> float:
        """A verified chain ends at the first certificate that is among the authorities. Those above that count too.

        A root's dates are only its own word, so they do not, and nor do those of its copy that another has signed.
        """
        *below, anchor = map(x509.load_der_x509_certificate, verified)
        authorities = set(_parse_all(self.context.get_ca_certs(binary_form=True)))
        roots = [it for it in authorities if it.subject == it.issuer]
        intermediates = {it for it in authorities if not any(_has_key_of(root, it) for root in roots)}
        return min([*map(_end_of, below), _end_of_path(anchor, intermediates - {anchor})])


class Credentials:
    """Follows the files. `trust` becomes another object whenever they change.

    It has all that the lists have ever held, since an older list must not make a stolen key work again.
    No list's signature is checked: the files are trusted as the authority's own is.
    """

    def __init__(self, tls: Tls) -> None:
        self._tls = tls
        self._lists: list[bytes] = []
        revoked = self._read_new_lists()
        self.trust = Trust(self._read_pems(), self._load_context(), revoked)

    def reload(self) -> None:
        """Files that make no sense may be half copied, so the old ones of their kind stay in use."""
        with contextlib.suppress(OSError, Invalid):
            if added := self._read_new_lists() - self.trust.revoked:
                self.trust = replace(self.trust, revoked=self.trust.revoked | added)
        with contextlib.suppress(OSError, Invalid):
            if (pems := self._read_pems()) != self.trust.pems:
                self.trust = replace(self.trust, pems=pems, context=self._load_context())

    def _read_pems(self) -> list[bytes]:
        return [Path(file).read_bytes() for file in [self._tls.ca, self._tls.key, self._tls.cert]]

    def _load_context(self) -> ssl.SSLContext:
        tls, context = self._tls, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        context.set_alpn_protocols(["h2"])
        try:
            context.load_verify_locations(tls.ca)
            context.load_cert_chain(tls.cert, tls.key, password="")
        except ssl.SSLError as error:
            raise Invalid(f"cannot use {tls.ca}, {tls.cert} and {tls.key}: {error}") from None
        return context

    def _read_new_lists(self) -> Revoked:
        ca, crl = self._tls.ca, self._tls.crl
        revoked: Revoked = frozenset()
        try:
            lists = _lists_in(ca, at_least=0)
            if crl is not None and Path(crl).exists():
                lists += _lists_in(crl, at_least=1)
            for parsed in (x509.load_pem_x509_crl(it) for it in lists if it not in self._lists):
                issuer = parsed.issuer
                revoked |= {(issuer, _unsigned(it.serial_number)) for it in parsed}
        except (ValueError, x509.InvalidVersion) as error:
            raise Invalid(f"cannot use the revocation lists in {ca} and {crl}: {error}") from None
        self._lists = lists
        return revoked


def _end_of(certificate: x509.Certificate) -> float:
    """It is good for all of its last second."""
    return certificate.not_valid_after_utc.timestamp() + 1


def _end_of_path(lowest: x509.Certificate, others: set[x509.Certificate]) -> float:
    """Of the one through the `others` that lasts longest."""
    issuers = {it for it in others if _has_issued(it, lowest)}
    return min(_end_of(lowest), max((_end_of_path(it, others - issuers) for it in issuers), default=math.inf))


def _has_key_of(root: x509.Certificate, other: x509.Certificate) -> bool:
    return root.subject == other.subject and _has_issued(other, root)


def _parse_all(encoded: Iterable[bytes]) -> Iterator[x509.Certificate]:
    """A bundle may have old certificates that only OpenSSL reads."""
    for it in encoded:
        with contextlib.suppress(ValueError, x509.InvalidVersion):
            yield x509.load_der_x509_certificate(it)


def _has_issued(authority: x509.Certificate, certificate: x509.Certificate) -> bool:
    """The name decides, if the signature is of a kind that cannot be checked."""
    is_named = False
    try:
        if is_named := authority.subject == certificate.issuer:
            certificate.verify_directly_issued_by(authority)
    except InvalidSignature:
        return False
    except (ValueError, TypeError, UnsupportedAlgorithm):
        pass
    return is_named


def _unsigned(serial: int) -> int:
    """`stratum certs revoke` lists a negative number as the positive one with the same bytes."""
    return serial if serial >= 0 else serial + (256 << (~serial).bit_length() // 8 * 8)


def _lists_in(file: str | PathLike[str], at_least: int) -> list[bytes]:
    text = Path(file).read_bytes()
    lists = _LIST.findall(text)
    if len(lists) < at_least or text.count(b"X509 CRL-----") != 2 * len(lists):
        raise ValueError(f"{file} is empty, cut short or not PEM")
    return lists
