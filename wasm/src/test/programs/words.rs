use std::collections::HashMap;
use std::io::Read;

fn main() -> std::io::Result<()> {
    let mut text = std::fs::read_to_string("data.txt")?;
    std::io::stdin().read_to_string(&mut text)?;
    let mut counts = HashMap::new();
    text.split_whitespace().for_each(|word| *counts.entry(word).or_insert(0) += 1);
    let mut all: Vec<_> = counts.into_iter().collect();
    all.sort();
    println!("{:?} {:?}", std::env::args().skip(1).collect::<Vec<_>>(), all);
    std::fs::write("count.txt", all.len().to_string())?;
    eprintln!("done");
    std::process::exit(3)
}
