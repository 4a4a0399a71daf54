# A long `BigInteger` froze the Python process

**How it showed.** A value of 900,000 digits stopped every thread for 28 s.

**Found by** a model testing the clients, on real processes.

**Cause.** `int(Decimal(digits))` is quadratic, and holds the interpreter's lock.

**Fix.** The digits are read by halves. The longest stop for that value is now 0.2 s.

**Test.** `test_a_long_integer_is_read_exactly_in_the_time_of_a_few_products`.

**Cost.** None. With millions of digits, one product still takes seconds.
