# Three things about a bank were guessed

## Found by

Reading the manual for dangers that only a note guarded against.

## How it showed

An `http` bank was taken to have no proxy that resends. Its unknown codes were final, though one may mean a duplicate. A file bank's day was that of the zone furthest ahead.

## Cause

Each had an option or a warning, and an unsafe default.

## Fix

A bank is sent nothing [until it is declared](../whose-fault.md#what-must-be-declared) what keeps a repeat from paying, and which zone it is in where its country has several. An unknown code leaves a doubt.

## Cost

An upgrade step for each. Scripts that give an `http` bank neither option must add one. A script that gave the bank's zone as the gateway's own must give `time_zone`.

## Test

`DeclarationsTest`, `WhoseFaultTest.aRejectionWithNoKnownCodeStaysInDoubtIsNamedAndIsNotSentAgain` and `aBankWhoseSettingsLackADeclarationIsSentNothingAndDelaysNoOther`.
