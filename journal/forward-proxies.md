# Clients behind proxies

**Problem.** A sandbox often has no route but the proxy in `HTTPS_PROXY`, which every client ignored. Behind nginx, a tunnel failed with `Upgrade is ""`, which names no cause.

| Question | Options | Choice |
| --- | --- | --- |
| How Go dials | `http.Transport.Proxy`, or an own `CONNECT` | An own one, for requests and streams alike. A stream sets options on its socket, which the transport hides. That leaves out SOCKS and TLS to the proxy, which get an error. |
| Nodes, if the gateway has a proxy | Probe them directly; `CONNECT` to each; tunnel | Tunnel. The probe bypasses the proxy, and waits 2 s in each command if packets are dropped. A proxy seldom allows every node's port. |
| Python's rules | `urllib.request.proxy_bypass`, or own ones | Own ones. urllib exempts neither loopback nor networks, so the two clients would take different routes in one environment. |
| nginx without the upgrade | Emulate streams with polls, or name the cause | Name it. Its defaults buffer both directions over HTTP/1.0, so the emulation would be a second transport. |

One run on loopback, with 50 MB of random bytes:

| Route | `put` | `cat` | `ls` |
| --- | --- | --- | --- |
| direct, TLS | 988 ms | 596 ms | 21 ms |
| tinyproxy, TLS | 1,012 ms | 609 ms | 116 ms |
| nginx with the upgrade, no TLS | 734 ms | 396 ms | 17 ms |
