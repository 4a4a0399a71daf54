//! Finds the start below a limit whose Collatz sequence is longest:
//! quarry run examples/rust/collatz.rs -- 1000000

use quarry::{all, done, Data, Step, Value};
use std::cmp::Reverse;

const STARTS_IN_ONE_TASK: u64 = 100_000;

/// A start, and its number of steps.
type Best = (u64, u32);

fn steps(mut n: u64) -> u32 {
    let mut steps = 0;
    while n > 1 {
        n = if n % 2 == 0 { n / 2 } else { 3 * n + 1 };
        steps += 1;
    }
    steps
}

fn longest(candidates: impl IntoIterator<Item = Best>) -> Best {
    let best = candidates
        .into_iter()
        .max_by_key(|&(start, steps)| (steps, Reverse(start)));
    best.expect("the limit must be above 1")
}

fn search((from, to): (u64, u64)) -> Step<Best> {
    if to <= from + STARTS_IN_ONE_TASK {
        return done(longest((from..to).map(|start| (start, steps(start)))));
    }
    let middle = from + (to - from) / 2;
    all(search, [(from, middle), (middle, to)]).then(|halves| done(longest(halves)))
}

fn root(args: Vec<String>) -> Step<Value> {
    let limit = args
        .first()
        .and_then(|it| it.parse().ok())
        .expect("give a limit");
    search((1, limit)).then(|(start, steps)| {
        done(Value::object(&[
            ("start", start.to_value()),
            ("steps", steps.to_value()),
        ]))
    })
}

quarry::main!(root);
