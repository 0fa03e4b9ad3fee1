# Running where platforms run things

**Problem.** A node wrote its lock and three learnt files beside its secrets, and refused any secret that its group could read. So it could not start from a mounted secret, which is read-only and belongs to root.

| Choice | Not chosen | Why |
| --- | --- | --- |
| One variable, `TALLYWAY_STATE_DIR`, moves all that a node writes. | A key in `node.json` | `down` finds a node by its lock, and must work while that file is broken. A pack also works unedited. |
| | Writing elsewhere when the directory is read-only | A node would lose its retired certificates when somebody changed a mode. |
| A local cluster ignores the variable. | Heeding it everywhere, as the first version did | `prepare` trains on a cluster of its own, whose nodes then wrote into the real state. The test's board never started. |
| A founder's marker that cannot be moved stops the node. | Copying it | It would stay in the mounted secret, and every later empty disk would pass for a founding. |
| `umoci` adds the release to the user's own base image. | Jib | Jib lays out a class path, and the launcher already chooses each command's collector and cache. Either needs no daemon. |
| Volume and wait are counted where a transfer leaves. | Counting at the log | Both payment paths, and engines that present receipts themselves, pass that one place. |

`ImageTest` pays from the unpacked image, checks that no file of the configuration changed, and asks a real Prometheus each of the dashboard's queries.
Its base image is empty, so it uses the machine's own bash and C library. The image has not run under a container engine, and the dashboard has not been opened in Grafana.
