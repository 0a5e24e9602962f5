# A cut export must not look whole

## The problem

An export is JSON lines with no closing line, as VictoriaMetrics writes it. HTTP/1.1's last chunk says that it is whole. But nginx has
long spoken HTTP/1.0 to its upstream by default, where a body ends when the connection closes, and the kernel closes a dead process's
sockets in good order. nginx then ends its own reply properly. Each write of the node ended at a line's end, so what had arrived also
parsed, and a copy of a tenant succeeded with a fraction of its rows.

## Options

| Option | |
|---|---|
| A closing line | Breaks every reader of today's format, and an import could not require it of VictoriaMetrics' exports. |
| A mark in each line but the last | An export that was filtered with `grep` or `head` could no longer be imported. |
| `Content-Length` | Needs the whole export on disk first. |
| **No write ends at a line's end** | A cut between writes leaves a last line that is not JSON, wherever the bytes go afterwards. But a process killed inside a write, as it is whenever the reader is the slower side, is cut at any byte, and two in each line look whole. `curl` also still succeeds. |
| **`SO_LINGER` of 0 until the export is whole** | The kernel resets the connection of a process that dies, so the proxy fails its own reply. It is set only for HTTP/1.0, because a reset can discard the line that says why an export failed. |

Both of the last two are built. Neither changes a byte of a whole export. A machine that dies outright sends nothing, and the proxy
times out.

## Result

30,000 series were exported through nginx 1.31 with `proxy_http_version 1.0`, and the node was killed midway, five times for each build.

| | Rows that arrived | `curl` succeeded | The file parsed |
|---|---|---|---|
| Before | 3 to 27% | 5 of 5 | 5 of 5 |
| After | 5 to 45% | 0 of 5 | 0 of 5 |

The third column is the reset's doing, and the fourth that of the held-back line end.
