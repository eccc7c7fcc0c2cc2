# Two wrong answers that Valkey has since fixed

**Found by** a tester who read outside documents (a model). Valkey 9.1.0 gives the same answers.

| how it showed | cause | test |
| --- | --- | --- |
| `ZINTER` with a weight of 0 gave a score of 0 if the weighted set had an infinite score there, and was the larger | Only the first operand's product was turned from NaN into 0 | `TestIntersectionWeighsAsAUnionDoes` |
| A group's lag was above 0 on a stream that a trim had emptied | The lag counted entries that were added, and not those that were left | `TestLagCountsOnlyEntriesThatAreLeft` |

**Fix.** Every product that is NaN counts as 0, and a lag is at most the stream's length. Both start at level 7, since a logged command or script may store the result.

**The comparison with Valkey** had to learn the difference (`engine/equivalence_test.go`). It does not send an intersection that would multiply 0 by infinity for a member of its result, nor put one with such a weight into a random block. The first test compares those with unions, which it does send. It lowers Valkey's lags to the length of Valkey's stream, and demands just that.
