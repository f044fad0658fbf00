/* The stack is lowest, so that it cannot grow into anything. The flash's last 80 pages are the rover's data. */
MEMORY {
    FLASH : ORIGIN = 0, LENGTH = 704K
    STACK : ORIGIN = 0x20000000, LENGTH = 40K
    RAM : ORIGIN = 0x2000A000, LENGTH = 216K
}
_stack_end = ORIGIN(STACK);
_stack_start = ORIGIN(STACK) + LENGTH(STACK);
