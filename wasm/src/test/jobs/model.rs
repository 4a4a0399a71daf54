use quarry::*;

fn parse(text: String) -> Step<u32> {
    done(text.parse().unwrap())
}

type Found = (bool, Option<String>);

fn root(args: Vec<String>) -> Step<(bool, Option<String>, Vec<f64>, Vec<u8>, u64)> {
    forward(parse, args[0].clone())
        .then(|from| any(|i| done(i == 50), from..100))
        .then(|found| {
            first(|i: i32| done((i > 4).then(|| i.to_string())), 0..9)
                .then_with(found, |text, found| done((found, text)))
        })
        .then(|found: Found| {
            all(|xs: Vec<f64>| done(xs[0] / 2.0), [vec![1.0], vec![3.0]]).then_with(
                found,
                |halves, (found, text)| {
                    let bytes = inputs::read(&inputs::names()[0], 2, 2);
                    done((found, text, halves, bytes, u64::MAX))
                },
            )
        })
}

main!(root);
