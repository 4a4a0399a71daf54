# A stranded job stands still on two members (open)

**How it showed.** 1,500 fresh seeds of `chaos-all` ran on c5982c8d, from 8200000 on, in hundreds of 8, 12 and 16 peers in turn. None gave a wrong, lost or changed answer.
Six of the 500 on 8 peers gave no value while their job had no quorum: 8200083, 8200350, 8200905, 8200929, 8201210 and 8201227.

```sh
./quarry lab sim chaos-all --peers 8 --seed 8200083
```

**What we know.** In all six, exactly f + 1 = 2 honest members are up and see each other. The root runs, but few or no checks are made. The jobs end once other members return. The cause is not known.

The goal was 3,000 seeds after the last change to a protocol. These are half as many, and four small changes came after them.
