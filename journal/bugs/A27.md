# A27: a short spell of read errors erased every replica

Found by a tester. It has the same fix and tests as [A18](A18.md).
