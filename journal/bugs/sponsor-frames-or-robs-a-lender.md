# One sponsor could get honest lenders distrusted, or take their loans over

**Who found it.** A model that reviewed the design, with two simulated tests.

**How it showed.** A sponsor signed truly, and cleared the field of its answer that said that a trail was wanted. The lender then passed on no trail, and its holder distrusted the *lender* for ten minutes, in all jobs.
A demand also showed the sponsor the secret ticket of the lender's own loan. With that it took the task over and sat on it: a job of 180 s took up to 705 s.

**Cause.** A lender remembered nothing of a demand. The way back and the size of the trail travelled with it, and came back as the sponsor's word.

**Fix.** The lender keeps each demand that it passes up, and sends only a number for it. An answer counts only from the lender that was asked, and once. Of another member's answer only the signature goes on, after it has been verified.
The number is a counter: it opens nothing, since the answer must also come under the right ticket and be signed over the holder's nonce. A missing trail now counts as no answer, and not as a false one.

A sponsor that withholds its signature still gets its lender [doubted](../../docs/protocol/loans.md#warrants), which costs two round trips a loan. The holder cannot tell that from a lender with no sponsor.

**Tests.** `AlteredLoansTest` has one member clear and garble each field of nine kinds of message about loans, and demands that no honest member is blamed. It also looks for other loans' tickets in all demands and warrants.
