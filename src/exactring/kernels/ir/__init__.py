"""The intrinsics from which kernels are built. Each emits LLVM IR at its call site."""
