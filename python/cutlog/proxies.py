"""The forward proxy that HTTPS_PROXY and NO_PROXY select, by the same rules as in the Go client."""

import base64
import contextlib
import ipaddress
import os
from dataclasses import dataclass, field
from urllib.parse import unquote, urlsplit


@dataclass(frozen=True)
class Proxy:
    host: str
    port: int
    authorization: str | None = field(repr=False)

    def format_connect_request(self, host: str, port: int) -> bytes:
        target = _join_host_port(host.encode("idna").decode(), port)
        credentials = f"Proxy-Authorization: {self.authorization}\r\n" if self.authorization else ""
        return f"CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{credentials}\r\n".encode()


def _join_host_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _get_variable(name: str) -> str:
    return os.environ.get(name) or os.environ.get(name.lower(), "")


def _matches_exemption(exemption: str, host: str, port: int) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(exemption, strict=False)
    domain = "." + exemption.removeprefix("*").removeprefix(".")
    names = (host, _join_host_port(host, port))
    return exemption == "*" or any(name == exemption or name.endswith(domain) for name in names)


def find_proxy(host: str, port: int) -> Proxy | None:
    """urllib's functions know neither loopback nor networks, and on macOS they are unsafe after a fork."""
    setting = _get_variable("HTTPS_PROXY")
    exemptions = ["127.0.0.0/8", "::1", "localhost", *_get_variable("NO_PROXY").lower().replace(",", " ").split()]
    if not setting or any(_matches_exemption(exemption, host.lower(), port) for exemption in exemptions):
        return None
    url = urlsplit(setting if "://" in setting else "http://" + setting)
    if url.scheme != "http" or not url.hostname:
        raise ValueError(
            f"HTTPS_PROXY is not a URL such as http://proxy:3128; to connect directly, add {host} to NO_PROXY"
        )
    credentials = base64.b64encode(unquote(f"{url.username}:{url.password or ''}").encode()).decode()
    return Proxy(url.hostname, url.port or 80, None if url.username is None else "Basic " + credentials)
