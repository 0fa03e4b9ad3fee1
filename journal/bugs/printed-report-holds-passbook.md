# A printed report carried the passbook

## Found by

Independent testing of the worker's page.

## How it showed

With the browser's own header and footer on, each sheet showed the link, which opens the worker's whole history.

## Cause

The page left the passbook in the address, and browsers print the address.

## Fix

The page moves the passbook to the tab's `history.state` as it opens. A reload and the back button find it there. The links to other watches that a failure shows are left out of print too, since a PDF keeps a link's target.

## Cost

A bookmark of the open page no longer opens the statement. Workers come back by their link.

## Test

`pages.test.ts`: "the passbook is in nothing that is printed".
