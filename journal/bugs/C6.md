# C6: the advice of `tallow dev` dropped the password

Found by a tester. The command printed for a dead node had its arguments and not its environment, so the node came back serving anyone.
Once the password also guarded the cluster's links (C2), it did not come back at all.

**Fix.** `dev` writes a script with the member's whole settings, which only the user can read, and prints the command that runs it. The script also clears other
`TALLOW_` variables, and is deleted when `dev` stops. Printing the variables would have put the password in terminals and logs.

**Test.** `TestAdviceBringsANodeBackWithItsPassword`.
