//! All that a job in Rust needs of Quarry Commons. `docs/c-and-rust.md` is its manual.
//!
//! A task is a plain function and one argument that is [`Data`]. Each starts from the program's
//! initial memory, and fails if it leaves a static changed. A `thread_local!` is each task's own.

use std::marker::PhantomData;
use std::mem::{size_of, size_of_val, transmute};

/// A value that the worker holds for this task.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Value(u32);

mod host {
    use super::Value;

    #[link(wasm_import_module = "quarry")]
    extern "C" {
        pub fn none() -> Value;
        pub fn bool(truth: bool) -> Value;
        pub fn int(number: i64) -> Value;
        pub fn unsigned(number: u64) -> Value;
        pub fn real(number: f64) -> Value;
        pub fn text(text: *const u8, size: usize) -> Value;
        pub fn bytes(bytes: *const u8, count: usize) -> Value;
        pub fn ints(numbers: *const i64, count: usize) -> Value;
        pub fn reals(numbers: *const f64, count: usize) -> Value;
        pub fn list(values: *const Value, count: usize) -> Value;
        pub fn object(pairs: *const [Value; 2], fields: usize) -> Value;
        pub fn is_none(value: Value) -> bool;
        pub fn is_list(value: Value) -> bool;
        pub fn as_bool(value: Value) -> bool;
        pub fn as_int(value: Value) -> i64;
        pub fn as_unsigned(value: Value) -> u64;
        pub fn contents_kind(value: Value) -> u32;
        pub fn as_real(value: Value) -> f64;
        pub fn length(list: Value) -> usize;
        pub fn at(list: Value, index: usize) -> Value;
        pub fn field(object: Value, name: Value) -> Value;
        pub fn copy(value: Value, to: *mut u8, room: usize) -> usize;
        pub fn done(value: Value) -> u32;
        pub fn fail(message: Value) -> !;
        pub fn spawn(task: usize, state: Value);
        pub fn all() -> u32;
        pub fn any() -> u32;
        pub fn first() -> u32;
        pub fn forward(task: usize, state: Value) -> u32;
        pub fn then(step: u32, next: usize, state: Value) -> u32;
        pub fn input_names() -> Value;
        pub fn input_size(name: Value) -> u64;
        pub fn input_read(name: Value, offset: u64, to: *mut u8, size: usize);
        pub fn print(text: *const u8, size: usize);
    }
}

/// What can travel between tasks, and print as JSON. A struct can use [`Value::object`].
pub trait Data: Sized {
    fn to_value(&self) -> Value;

    /// A value of another kind fails the task.
    fn from_value(value: Value) -> Self;

    #[doc(hidden)]
    fn slice_to_value(all: &[Self]) -> Value {
        let values: Vec<Value> = all.iter().map(Self::to_value).collect();
        unsafe { host::list(values.as_ptr(), values.len()) }
    }

    #[doc(hidden)]
    fn vec_from_value(list: Value) -> Vec<Self> {
        elements(list)
    }
}

impl Value {
    pub fn object(fields: &[(&str, Value)]) -> Value {
        let pairs: Vec<_> = fields.iter().map(|&(name, it)| [text(name), it]).collect();
        unsafe { host::object(pairs.as_ptr(), pairs.len()) }
    }

    pub fn field<T: Data>(self, name: &str) -> T {
        T::from_value(unsafe { host::field(self, text(name)) })
    }

    pub fn at<T: Data>(self, index: usize) -> T {
        T::from_value(unsafe { host::at(self, index) })
    }
}

fn text(text: &str) -> Value {
    unsafe { host::text(text.as_ptr(), text.len()) }
}

fn elements<T: Data>(list: Value) -> Vec<T> {
    let length = unsafe { host::length(list) };
    (0..length).map(|i| list.at(i)).collect()
}

// What `host::copy` would give.
const BYTES: u32 = 1;
const INTS: u32 = 2;
const REALS: u32 = 3;

/// An array of that kind is copied whole, and any other list is converted element by element.
fn contents<T: Data + Clone + Default>(value: Value, kind: u32) -> Vec<T> {
    if unsafe { host::contents_kind(value) } != kind {
        return elements(value);
    }
    let size = unsafe { host::copy(value, std::ptr::null_mut(), 0) };
    let mut all = vec![T::default(); size / size_of::<T>()];
    unsafe { host::copy(value, all.as_mut_ptr().cast(), size_of_val(&all[..])) };
    all
}

fn fitted<N: Copy + std::fmt::Display, T: TryFrom<N>>(number: N) -> T {
    let name = std::any::type_name::<T>();
    T::try_from(number).unwrap_or_else(|_| fail(&format!("{number} does not fit the type {name}")))
}

macro_rules! scalars {
    ($make:ident, $read:ident, $convert:expr; $($type:ty $(| $array:ident $kind:ident)?),*) => {$(
        impl Data for $type {
            fn to_value(&self) -> Value {
                unsafe { host::$make(*self as _) }
            }
            fn from_value(value: Value) -> Self {
                let convert: fn(_) -> Self = $convert;
                convert(unsafe { host::$read(value) })
            }
            $(
                fn slice_to_value(all: &[Self]) -> Value {
                    unsafe { host::$array(all.as_ptr(), all.len()) }
                }
                fn vec_from_value(all: Value) -> Vec<Self> {
                    contents(all, $kind)
                }
            )?
        }
    )*};
}

scalars!(int, as_int, fitted; i8, i16, i32, i64 | ints INTS, isize);
scalars!(unsigned, as_unsigned, fitted; u8 | bytes BYTES, u16, u32, u64, usize);
scalars!(real, as_real, |it: f64| it as _; f32, f64 | reals REALS);
scalars!(bool, as_bool, |it| it; bool);

macro_rules! tuples {
    ($(($($type:ident $index:tt),*))*) => {$(
        impl<$($type: Data),*> Data for ($($type,)*) {
            fn to_value(&self) -> Value {
                Value::slice_to_value(&[$(self.$index.to_value()),*])
            }
            #[allow(clippy::unused_unit)]
            fn from_value(list: Value) -> Self {
                let length = <[usize]>::len(&[$($index),*]);
                if unsafe { host::length(list) } != length {
                    fail(&format!("a list of another length was read as a tuple of {length}"));
                }
                ($(list.at($index),)*)
            }
        }
    )*};
}

tuples!(() (A 0, B 1) (A 0, B 1, C 2) (A 0, B 1, C 2, D 3) (A 0, B 1, C 2, D 3, E 4));

impl Data for Value {
    fn to_value(&self) -> Value {
        *self
    }
    fn from_value(value: Value) -> Self {
        value
    }
}

impl Data for String {
    fn to_value(&self) -> Value {
        text(self)
    }
    fn from_value(value: Value) -> Self {
        String::from_utf8(contents(value, BYTES))
            .expect("a value was read as a text, and is not UTF-8")
    }
}

impl<T: Data> Data for Vec<T> {
    fn to_value(&self) -> Value {
        T::slice_to_value(self)
    }
    fn from_value(value: Value) -> Self {
        T::vec_from_value(value)
    }
}

/// As in JSON, `Some(x)` is just `x`. So `Some(None)` fails the task.
impl<T: Data> Data for Option<T> {
    fn to_value(&self) -> Value {
        let value = self
            .as_ref()
            .map_or_else(|| unsafe { host::none() }, T::to_value);
        assert!(
            self.is_none() || unsafe { !host::is_none(value) },
            "Some(None) cannot travel"
        );
        value
    }
    fn from_value(value: Value) -> Self {
        unsafe { !host::is_none(value) }.then(|| T::from_value(value))
    }
}

/// How a task gets its value. Building one runs nothing.
#[must_use]
pub struct Step<T>(u32, PhantomData<T>);

/// Calls a function of the types that it was made for, with its argument and any input.
type Caller = unsafe fn(usize, Value, Value) -> u32;

/// Every task has the same table of functions, so a pointer to one can travel.
fn state(caller: Caller, argument: &impl Data) -> Value {
    (caller as usize, argument.to_value()).to_value()
}

unsafe fn call_task<A: Data, T>(task: usize, argument: Value, _: Value) -> u32 {
    transmute::<usize, fn(A) -> Step<T>>(task)(A::from_value(argument)).0
}

unsafe fn call_next<A: Data, T>(next: usize, _: Value, input: Value) -> u32 {
    call_task::<A, T>(next, input, input)
}

unsafe fn call_next_with<A: Data, S: Data, T>(next: usize, kept: Value, input: Value) -> u32 {
    transmute::<usize, fn(A, S) -> Step<T>>(next)(A::from_value(input), S::from_value(kept)).0
}

fn join<A: Data, T, R>(
    gate: unsafe extern "C" fn() -> u32,
    task: fn(A) -> Step<T>,
    arguments: impl IntoIterator<Item = A>,
) -> Step<R> {
    // The iterator may build joins of its own, so it ends before the first spawn.
    let states: Vec<_> = arguments
        .into_iter()
        .map(|it| state(call_task::<A, T>, &it))
        .collect();
    states
        .into_iter()
        .for_each(|it| unsafe { host::spawn(task as usize, it) });
    Step(unsafe { gate() }, PhantomData)
}

pub fn done<T: Data>(value: T) -> Step<T> {
    Step(unsafe { host::done(value.to_value()) }, PhantomData)
}

/// Ends the task at once, as a panic does.
pub fn fail(message: &str) -> ! {
    unsafe { host::fail(text(message)) }
}

/// The task's value for each argument, or the leftmost failure.
pub fn all<A: Data, T>(
    task: fn(A) -> Step<T>,
    arguments: impl IntoIterator<Item = A>,
) -> Step<Vec<T>> {
    join(host::all, task, arguments)
}

/// True as soon as one task is. Otherwise a failure, or else false.
pub fn any<A: Data>(
    task: fn(A) -> Step<bool>,
    arguments: impl IntoIterator<Item = A>,
) -> Step<bool> {
    join(host::any, task, arguments)
}

/// The outcome of the leftmost task that finds something or fails.
pub fn first<A: Data, T>(
    task: fn(A) -> Step<Option<T>>,
    arguments: impl IntoIterator<Item = A>,
) -> Step<Option<T>> {
    join(host::first, task, arguments)
}

/// The value of one other task.
pub fn forward<A: Data, T>(task: fn(A) -> Step<T>, argument: A) -> Step<T> {
    let state = state(call_task::<A, T>, &argument);
    Step(unsafe { host::forward(task as usize, state) }, PhantomData)
}

impl<T: Data> Step<T> {
    /// Runs `next`, as a task of its own, once this step has its value.
    pub fn then<R>(self, next: fn(T) -> Step<R>) -> Step<R> {
        let state = state(call_next::<T, R>, &());
        Step(
            unsafe { host::then(self.0, next as usize, state) },
            PhantomData,
        )
    }

    /// The same, with what a closure would have captured.
    pub fn then_with<S: Data, R>(self, kept: S, next: fn(T, S) -> Step<R>) -> Step<R> {
        let state = state(call_next_with::<T, S, R>, &kept);
        Step(
            unsafe { host::then(self.0, next as usize, state) },
            PhantomData,
        )
    }
}

/// The files that were given with `--input`.
pub mod inputs {
    use super::{host, text, Data};

    pub fn names() -> Vec<String> {
        Vec::from_value(unsafe { host::input_names() })
    }

    pub fn size(name: &str) -> u64 {
        unsafe { host::input_size(text(name)) }
    }

    pub fn read(name: &str, offset: u64, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        unsafe { host::input_read(text(name), offset, bytes.as_mut_ptr(), size) };
        bytes
    }
}

/// Prints a line under `quarry run`. This target's own `println!` prints nothing.
#[macro_export]
macro_rules! println {
    ($($part:tt)*) => { $crate::print(&(format!($($part)*) + "\n")) };
}

pub fn print(text: &str) {
    unsafe { host::print(text.as_ptr(), text.len()) }
}

/// Names the root task, which takes the job's arguments as a `Vec<String>`.
#[macro_export]
macro_rules! main {
    ($root:expr) => {
        #[no_mangle]
        extern "C" fn quarry_start(arguments: $crate::Value) -> u32 {
            $crate::start($root, arguments)
        }
    };
}

fn fail_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        fail(&panic.to_string().replace(":\n", ": "))
    }));
}

#[doc(hidden)]
pub fn start<T>(root: fn(Vec<String>) -> Step<T>, arguments: Value) -> u32 {
    fail_on_panic();
    root(Vec::from_value(arguments)).0
}

#[no_mangle]
unsafe extern "C" fn quarry_run(function: usize, state: Value, input: Value) -> u32 {
    fail_on_panic();
    transmute::<usize, Caller>(state.at(0))(function, state.at(1), input)
}

/// Without this, each task would grow its memory for its first allocation.
#[no_mangle]
extern "C" fn _initialize() {
    std::hint::black_box(Vec::<u8>::with_capacity(1 << 15));
}
