# Many stop orders at once make every named token get 503

**Open.** It delays payouts, and loses nothing.

## How it was found

The promise check's plan `treasury`, with seed 94011 on 300dca3b, ran 25 nodes on four cores. Its stop orders piled up during the faults. After the last one, every log node answered nearly every request
under the engine's token with 503, "This node has not heard lately which tokens are valid". That lasted for about three minutes, until the engine gave up, though both lanes had leaders. The operator's token was still served.
In five of six stack samples, the forwarding loop of a lane's leader was decoding or merging `Settings`.

## Without any fault

`up --lanes 2` ran on the same four cores. Its only other load was 10 payouts a second under a named token. Each caller ordered one stop at a time, and repeated it a second after a 503, or after 15 s of silence.

| Callers | Stops before, and after | Orders answered 200 | Payouts |
| --- | --- | --- | --- |
| 50, for 68 s | 0, 999 | 999 | all executed |
| 250, for 50 s | 999, 1,560 | 15 | 44 of 480 executed. All were again once the orders had ended. |

## The likely cause

This is from reading `SettingsExchange`. Each order asks every lane for a refresh, commits in every lane, and then has every node refresh from every lane. Each of those messages carries all settings, with every stop.
Nothing bounds the orders in progress, and they share no round. The renewals of the 1.8 s lease wait on the same loop, so the lease lapses.
A caller that repeats an `unknown` order, as the manual says, adds another stop, which makes each message longer.

Orders that wait together could share one round, and those beyond a bound could get 429. A digest could stand for settings that both sides have. None of that has been tried.
