# Behind a proxy

**Problem.** The manual advised a proxy, and shipped no settings for one. With Debian's nginx as it comes, four scripts showed four faults, each a limit that assumed a direct caller.

| Fault | Chosen | Rejected |
| --- | --- | --- |
| A wait of 60 s equals nginx's time-out, so it counted every node as failed, and answered 502 for 10 s. | Take 60,000, and answer within 45 s. An early `pending` or empty page was already allowed. | Refusing over 45,000 breaks programs. A longer time-out in our files helps only those who use them. |
| nginx held a quick bank's line for the slow bank's. | The answer says `X-Accel-Buffering: no`. | `proxy_buffering off` in our file, for the same reason. |
| The rate was looked up once for each connection, by its socket's address, while the shares went by the forwarded one. | One method gives a request's address to both. | |
| Netty closes a connection at its 201st reset in 30 s. At 20,000 a second that is one time-out in 3,000. | The server counts resets itself, and only strangers'. A token holder's abandoned request keeps its place at the door, so resets gain it nothing. | A higher limit only moves the cliff. |

Each has a test that fails without its fix. The shipped nginx file speaks HTTP/1.1 to the nodes, and then passes lines on even without that header, so only the header itself is asserted.

## One name for a role

Writing the nginx file showed a fifth. nginx checks every server of an upstream against one name, and each node's certificate had only its own host's. So a user had to turn the check off, and then hands the engine's token to whoever answers.

| Option | |
| --- | --- |
| An inner nginx server for each node, over a Unix socket | It doubles the hops. A dead node also becomes a 502 for a request that counts as sent, which nginx does not repeat for a POST. |
| A map from `$upstream_addr` to a name | It needs each node's IP address in the file. |
| **A second name in each certificate,** `ROLE.tallyway.invalid` | One line. No look-up can give that name, and it is believed only under one party's authority. Older certificates need a rotation. |

## How it is tested

`ProxyTest` changes only the names, ports and paths of the shipped files, and runs both programs before nodes that speak TLS. Through each it runs the Python engine, a streamed list beside a slow bank, the longest body, the loss of the leader and two workers' rates.
It also gives each proxy another party's authority, and sees no request pass.

## Checked independently

Both shipped files were set up from the manual, before two lanes. Each passed payouts and stops, ended the longest wait after 45 s, refused another party's authority, and served a worker beside a busy caller who claimed that worker's address.
Three of the four scripts pass as they are. The one about the rate still shows its fault until its watch is given `behind_proxy`, which it does not set, and then passes.
