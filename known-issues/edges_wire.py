"""HTTP/2 frames, peer-port calls and passes, as docs/transport.md gives them."""

import base64
import hashlib
import json
import re
import secrets
import socket
import ssl
import struct
import urllib.parse

DATA, HEADERS, SETTINGS, PING = 0, 1, 4, 6
END_STREAM, END_HEADERS = 1, 4


def port_of(node):
    return urllib.parse.urlsplit(node["url"]).port


def trust_of(cluster):
    return json.loads((cluster.dir / "parties/operator/trust.json").read_text())


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def _text(text):
    length, more = len(text), b""
    if length >= 127:
        rest, length = length - 127, 127
        while rest >= 128:
            more, rest = more + bytes([rest & 127 | 128]), rest >> 7
        more += bytes([rest])
    return bytes([length]) + more + text.encode()


def field(name, value, remember=False):
    """One header. Later, the byte 0xBE repeats the last one that was remembered."""
    return (b"\x40" if remember else b"\0") + _text(name) + _text(value)


def head(method, path):
    return field(":method", method) + field(":scheme", "http") + field(":authority", "node") + field(":path", path)


def http2(node, settings=b""):
    link = socket.create_connection(("127.0.0.1", port_of(node)), timeout=20)
    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, settings) + frame(SETTINGS, 1, 0))
    return link


def method_number(name):
    number = 0
    for letter in name:
        number = (31 * number + ord(letter)) % 2**32
    return number


def peer_link(cluster, caller, node):
    """A connection to the node's peer port, under the caller's own certificate."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(cluster.conf(caller) / "tls.pem")
    address = next(n["peer"] for n in trust_of(cluster)["nodes"] if n["name"] == node["name"])
    link = socket.create_connection(("127.0.0.1", int(address.rsplit(":", 1)[1])), timeout=10)
    link.sendall(b"TWRP" + struct.pack(">II", 1, 0))
    link.recv(12)
    return tls.wrap_socket(link)


def peer_call(name):
    return struct.pack(">IBII", 0, 1, 1, method_number(name))


_P = 2**256 - 2**224 + 2**192 + 2**96 - 1
_N = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
_G = (
    0x6B17D1F2E12C4247F8BCE6E563A440F277037D812DEB33A0F4A13945D898C296,
    0x4FE342E2FE1A7F9B8EE7EB4A7C0F9E162BCE33576B315ECECBB6406837BF51F5,
)


def _plus(a, b):
    if a is None:
        return b
    slope = (3 * a[0] ** 2 - 3) * pow(2 * a[1], -1, _P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, _P)
    x = (slope**2 - a[0] - b[0]) % _P
    return x, (slope * (a[0] - x) - a[1]) % _P


def _sign(secret, message):
    nonce, point = secrets.randbelow(_N - 1) + 1, None
    for bit in bin(nonce)[2:]:
        point = point and _plus(point, point)
        point = _plus(point, _G) if bit == "1" else point
    r = point[0] % _N
    s = pow(nonce, -1, _N) * (int.from_bytes(hashlib.sha256(message).digest(), "big") + r * secret) % _N
    body = b"".join(b"\x02" + bytes([len(x)]) + x for x in (n.to_bytes(n.bit_length() // 8 + 1, "big") for n in (r, s)))
    return b"\x30" + bytes([len(body)]) + body


def pass_for(cluster, holder, node):
    """The Tallyway-Pass that a watch or gateway shows to this node."""
    pem = (cluster.conf(holder) / "tls.pem").read_text()
    key, certificate = (
        base64.b64decode(re.search(f"BEGIN {kind}-----([^-]*)", pem)[1]) for kind in ("PRIVATE KEY", "CERTIFICATE")
    )
    at = key.index(b"\x02\x01\x01\x04\x20") + 5
    signature = _sign(
        int.from_bytes(key[at : at + 32], "big"),
        f"tallyway pass 1\n{trust_of(cluster)['fingerprint']}\n{node['name']}".encode(),
    )
    return base64.b64encode(certificate).decode() + "." + base64.b64encode(signature).decode()


def convictions(cluster):
    """The board's list, from whichever of its nodes answers."""
    for node in cluster.nodes("board"):
        status, reply = cluster.call(node, "/v1/convictions", timeout=5)
        if status == 200:
            return reply["convictions"]
    return None


def last_words(node):
    """Why a node stopped, from its log."""
    with open(node["log"], errors="replace") as log:
        causes = re.findall(r"(?:Caused by: |Terminating due to )(.*)", log.read())
    return causes[-1][:140] if causes else "no cause in its log"
