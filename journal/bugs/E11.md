# E11: certificates from the guides, and bundles

Found by a tester.

- **Python 3.13 refused the guides' certificates**, since their authority had no `keyUsage`. Both guides now give it one. The deployment's certificates also name
  127.0.0.1: a node checks that its certificate names the address that it gives out, so the tester's script, which runs on loopback, could not start without that.
- **An authority behind a byte-order mark was dropped from a bundle.** Go's readers pass over any block that they can't read. One reader now serves authorities,
  certificates and keys. It drops such marks, and refuses a file with a block that is cut, indented, joined to the last or unparsable.

**Tests.** `TestBundleIsReadWholeOrRefused`, `TestGuidesMakeCertificatesThatStrictClientsAccept`.
