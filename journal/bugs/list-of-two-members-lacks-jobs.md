# On two members, `list` lacked saved jobs

**How it showed.** Just after its gateway restarted, a list had 4 of 6 jobs for 1.4 s. With one peer killed, another had 2 of 3.

**Found by** a model testing the clients.

**Cause.** A list had b + c + 1 holders, which is one in the charter of two members. With that peer away the other became the holder, and answered with only the lines of the jobs that it kept itself.
The first guess, that `ListInquiry` trusts one holder too soon, was wrong: there was no other holder to wait for.

**Fix.** A list has at least four holders, so in a small grid everyone has it.

**Test.** `ListHoldersTest.eitherOfTwoMembersListsEveryJob`, which failed with the holder down.
