# An admin token for each role

## The problem

Each party had one admin token, and every pack held it. So the payment side's watch, which faces the public, held the token that frees doubts, records returns and forces the ledger's recovery. This was found by reading the table of files in the manual.

## Options

| Option | Fault |
| --- | --- |
| A random token for each role. | Every script that reads `keys/admin.token` breaks, and an upgraded party directory has none of the new files until someone makes them. |
| A random token for watches only. | The same, for less: a gateway's machine would still command the ledger. |
| **Derive each role's token from the party's,** by HMAC over the role's name. | Chosen. |

The party's token stays in the party's directory, and packs get `keys/admin-ROLE.token`. A node accepts its role's token, and anything from which that derives. So the party's token still opens every node, though no node stores it. Commands send only the derived one, so a watch that has been taken over learns nothing from `watch clear`. Rotation is unchanged.

The file has a new name because several roles' packs may be copied into one directory.

## Upgraded deployments

A node whose pack is older derives its role's token from the file that it has, and goes on working. Having it delete that file was rejected. The directory may be read-only, another node there may still run the older release, and a secret that has lain on a public machine is mended only by replacing it. So each such node raises a concern, which makes `status` fail, until the file is gone. The concern gives the steps: rotate, pack again, delete.

An upgrade from packs of 0.4.0 was tried by the manual's steps, which had left three things out. `status` exits with 1 until the rotation. A command of 0.5.0 sends the derived token, which a board node or watch that is still on 0.4.0 refuses as wrong. And the machine on which commands are run needs the new release too. The steps now say so.

## Backups, in passing

`backup` tells a stopped node from a running one by a lock in its data directory, since the process's own lock is under whichever `--dir` it was given. Replicas took that lock, and watches did not, so a running watch was copied file by file. Watches and the sandbox bank now take it, and `backup` holds it for the whole copy. It had to stop copying the lock's file for that: closing any descriptor of a file gives up the process's locks on it.
