// Inserted into <complex>, whose own formulas cancel. These are Kahan's.

template <class _Tp>
_LIBCPP_HIDE_FROM_ABI complex<_Tp> __finite_sqrt(const complex<_Tp>& __z) {
  _Tp __large = std::sqrt(std::abs(__z.real()) / 2 + std::abs(__z) / 2);
  _Tp __small = __large == 0 ? 0 : std::abs(__z.imag()) / (2 * __large);
  return __z.real() < 0 ? complex<_Tp>(__small, std::copysign(__large, __z.imag()))
                        : complex<_Tp>(__large, std::copysign(__small, __z.imag()));
}

template <class _Tp>
_LIBCPP_HIDE_FROM_ABI complex<_Tp> __finite_asinh(const complex<_Tp>& __z) {
  complex<_Tp> __a = std::__finite_sqrt(complex<_Tp>(1 + __z.imag(), -__z.real()));
  complex<_Tp> __b = std::__finite_sqrt(complex<_Tp>(1 - __z.imag(), __z.real()));
  return complex<_Tp>(std::asinh(__a.real() * __b.imag() - __b.real() * __a.imag()),
                      std::atan2(__z.imag(), __a.real() * __b.real() - __a.imag() * __b.imag()));
}

template <class _Tp>
_LIBCPP_HIDE_FROM_ABI complex<_Tp> __finite_acosh(const complex<_Tp>& __z) {
  complex<_Tp> __a = std::__finite_sqrt(__z - _Tp(1)), __b = std::__finite_sqrt(__z + _Tp(1));
  return complex<_Tp>(std::asinh(__a.real() * __b.real() + __a.imag() * __b.imag()),
                      2 * std::atan2(__a.imag(), __b.real()));
}

// A whole power is a product, as in gcc's library. So it is exact for small integers, and for 0.
template <class _Tp>
_LIBCPP_HIDE_FROM_ABI complex<_Tp> pow(const complex<_Tp>& __z, int __n) {
  unsigned __left = __n < 0 ? -(unsigned)__n : __n;
  complex<_Tp> __square = __z, __product = __left % 2 ? __z : complex<_Tp>(1);
  while (__left /= 2) {
    __square *= __square;
    if (__left % 2) __product *= __square;
  }
  return __n < 0 ? complex<_Tp>(1) / __product : __product;
}
