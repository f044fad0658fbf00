// What Renode's nRF52840 lacks: NOR flash, a power supply that can fail, and a GPS receiver.
//
// The board's time stands but for these commands, each of which is answered with `done`. Times are the fleet's, in µs.
//   until TIME, wait TIME    Run.
//   air TIME HEX             A packet reaches the antenna.
//   type LINE                It comes down the serial line.
//   tear COUNT               The power fails in the middle of that change of the flash from now, and comes back.
//   tear-erasure COUNT       The same, counting erasures alone.
//   dump FILE, load FILE     Copy the flash out, or copy it in and restart.
//   fix lost|found           The GPS receiver stops or starts its pulses and lines.
//   lead SECONDS             Its lines are so far ahead.
//   hum GAP                  Stray edges reach the pulse's pin so far apart, or none if that is 0.
//   reader gone|back         The host stops or starts taking bytes.
//   halt                     The processor is stuck until a restart.
//   wear                     Tell each page's erasures, whether the debug port is locked, the µs that the fast crystal and
//                            the line were off, and those that the receiver was on.
using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text;
using Antmicro.Renode.Core;
using Antmicro.Renode.Peripherals.Bus;
using Antmicro.Renode.Time;

namespace Antmicro.Renode.Peripherals.QuietMesh
{
    public class Flash : IDoubleWordPeripheral, IWordPeripheral, IBytePeripheral, IKnownSize
    {
        public const int PageLen = 4096, Pages = 80;
        public byte[] Bytes = new byte[Pages * PageLen];
        public Action<int, uint> Program;

        public long Size => Pages * PageLen;
        public void Reset() { }
        public byte ReadByte(long at) => Bytes[at];
        public ushort ReadWord(long at) => BitConverter.ToUInt16(Bytes, (int)at);
        public uint ReadDoubleWord(long at) => BitConverter.ToUInt32(Bytes, (int)at);
        public void WriteByte(long at, byte value) => WriteWord(at, value);
        public void WriteWord(long at, ushort value) => Board.Say("fault the flash takes only whole words");
        public void WriteDoubleWord(long at, uint value) => Program((int)at, value);
    }

    // Renode's own takes no event from a pin, and starts a task only when all its threads next meet.
    public class Ppi : IDoubleWordPeripheral, IKnownSize
    {
        const long Enable = 0x504, Disable = 0x508, Links = 0x510;
        readonly IMachine machine;
        readonly uint[] links = new uint[40];
        uint enabled;

        public Ppi(IMachine machine) => this.machine = machine;
        public long Size => 0x1000;
        public void Reset() => enabled = 0;
        public uint ReadDoubleWord(long at) => 0;

        public void WriteDoubleWord(long at, uint value)
        {
            if (at == Enable) enabled |= value;
            else if (at == Disable) enabled &= ~value;
            else links[(at - Links) / 4] = value;
        }

        public void Raise(uint address)
        {
            for (var nth = 0; 2 * nth < links.Length; nth++)
                if ((enabled >> nth & 1) == 1 && links[2 * nth] == address) machine.SystemBus.WriteDoubleWord(links[2 * nth + 1], 1);
        }
    }

    // Renode's own would restart the machine behind the board's back.
    public class Watchdog : IDoubleWordPeripheral, IKnownSize
    {
        const long Start = 0, Timeout = 0x504, Reload = 0x600;
        readonly IMachine machine;
        double? fedAt;
        uint ticks;

        public Watchdog(IMachine machine) => this.machine = machine;
        double Now => machine.ClockSource.CurrentValue.TotalSeconds;
        public bool HasExpired => Now - fedAt > ticks / 32768.0;
        public long Size => 0x1000;
        public void Reset() => fedAt = null;
        public uint ReadDoubleWord(long at) => 0;

        public void WriteDoubleWord(long at, uint value)
        {
            if (at == Timeout && fedAt == null) ticks = value;
            if (at == Start || at == Reload && value == 0x6E524635 && fedAt != null) fedAt = Now;
        }
    }

    // The word that locks the debug port. It outlasts a restart.
    public class Uicr : IDoubleWordPeripheral, IKnownSize
    {
        const long Protection = 0x208;
        public uint Word = uint.MaxValue;

        public long Size => 0x1000;
        public void Reset() { }
        public uint ReadDoubleWord(long at) => Word;
        public void WriteDoubleWord(long at, uint value) => Word &= at == Protection ? value : Word;
    }

    // On the bus it is the flash's controller.
    public class Board : IDoubleWordPeripheral, IKnownSize
    {
        // The processor halts for these, in µs.
        const ulong WordTime = 41, ErasureTime = 85000;
        const long Second = 1000000, SwitchedOnAt = -100 * Second, Never = long.MaxValue / 2;
        const long Ready = 0x400, Config = 0x504, ErasePage = 0x508;
        const uint Writing = 1, Erasing = 2;
        const uint TimerBase = 0x4001A000, PinEvent = 0x40006100;
        const long ByteSent = 0x11C, Start = 0, Stop = 4, TimerClear = 0xC, TimerLap = 1L << 32;
        const long StartListening = 4, StopRadio = 0x10, RadioState = 0x550, Listening = 2, Base0 = 0x51C, TxAddress = 0x52C;

        readonly IMachine machine;
        readonly Flash flash;
        readonly CPU.CortexM cpu;
        readonly Wireless.NRF52840_Radio radio;
        readonly UART.NRF52840_UART uart;
        readonly GPIOPort.NRF52840_GPIO gpio;
        readonly Timers.NRF52840_Timer timer;
        readonly Ppi ppi;
        readonly Watchdog watchdog;
        readonly Miscellaneous.NRF_CLOCK clock;
        readonly Uicr uicr;
        readonly Timers.NRF52840_RTC rtc;
        readonly Queue<string> heldLines = new Queue<string>();
        readonly Random rng = new Random(1);
        readonly StringBuilder said = new StringBuilder();
        readonly int[] erasures = new int[Flash.Pages], writes = new int[Flash.Pages * Flash.PageLen / 4];
        uint mode;
        long now = SwitchedOnAt, changesLeft = -1, erasuresLeft = -1, humGap, wrapsAt = Never, crystalOff, lineOff, listensSince = Never, listened;
        long lead;
        bool isDead, isStuck, isReaderGone, isCrystalOff, isLineOff, hasFix = true;

        public Board(IMachine machine, Flash flash, CPU.CortexM cpu, Wireless.NRF52840_Radio radio,
            UART.NRF52840_UART uart, GPIOPort.NRF52840_GPIO gpio, Timers.NRF52840_Timer timer, Ppi ppi, Watchdog watchdog,
            Miscellaneous.NRF_CLOCK clock, Uicr uicr, Timers.NRF52840_RTC rtc)
        {
            (this.clock, this.uicr, this.rtc) = (clock, uicr, rtc);
            (this.machine, this.flash, this.cpu, this.radio) = (machine, flash, cpu, radio);
            (this.uart, this.gpio, this.timer, this.ppi, this.watchdog) = (uart, gpio, timer, ppi, watchdog);
            timer.EventTriggered += it => ppi.Raise(TimerBase + it);
            flash.Program = Program;
            radio.FrameSent += (_, packet) =>
            {
                var kind = radio.ReadDoubleWord(TxAddress) == 0 ? "sent" : "covered";
                if (isCrystalOff) Say("fault the radio needs the fast crystal");
                if (!isDead) Say($"{kind} {Exactly} {Convert.ToHexString(packet)}");
            };
            uart.CharReceived += it =>
            {
                if (isDead) return;
                if (it != '\n') { said.Append((char)it); return; }
                Say($"said {said}");
                said.Clear();
            };
        }

        long Exactly => SwitchedOnAt + (long)machine.ClockSource.CurrentValue.TotalMicroseconds;
        public static void Say(string line) => Console.WriteLine(line);
        public long Size => 0x1000;
        public void Reset() => mode = 0;
        public uint ReadDoubleWord(long at) => at == Ready ? 1u : 0u;

        public void WriteDoubleWord(long at, uint value)
        {
            if (at == Config) mode = value;
            if (at == ErasePage) Erase((int)(value - (0x100000 - flash.Size)));
        }

        void Program(int at, uint word)
        {
            if (isDead) return;
            if (mode != Writing || at % 4 != 0 || ++writes[at / 4] > 2) Say($"fault the flash takes no write at {at}");
            if (--changesLeft == 0) word |= (uint)rng.NextInt64();
            for (var nth = 0; nth < 4; nth++) flash.Bytes[at + nth] &= (byte)(word >> 8 * nth);
            Finish(changesLeft == 0, WordTime);
        }

        void Erase(int at)
        {
            if (isDead) return;
            if (mode != Erasing || at % Flash.PageLen != 0) Say($"fault the flash takes no erasure at {at}");
            var isTorn = --changesLeft == 0 | --erasuresLeft == 0;
            for (var nth = 0; nth < Flash.PageLen; nth++) flash.Bytes[at + nth] |= (byte)(isTorn ? rng.Next() : 0xFF);
            if (!isTorn) Array.Clear(writes, at / 4, Flash.PageLen / 4);
            erasures[at / Flash.PageLen]++;
            Finish(isTorn, ErasureTime);
        }

        void Finish(bool isTorn, ulong us)
        {
            cpu.SkipTime(TimeInterval.FromMicroseconds(us));
            cpu.RequestReturn();
            isDead = isTorn;
            if (isTorn) Say("torn");
        }

        void Restart()
        {
            var junk = new byte[0x40000];
            rng.NextBytes(junk);
            machine.Reset();
            machine.SystemBus.WriteBytes(junk, 0x20000000);
            cpu.VectorTableOffset = 0;
            said.Clear();
            cpu.IsHalted = isStuck = isDead = false;
        }

        void RaisePin()
        {
            ppi.Raise(PinEvent);
            gpio.OnGPIO(3, false);
            gpio.OnGPIO(3, true);
        }

        void Type(string line)
        {
            // Flow control holds them while the line is off.
            heldLines.Enqueue(line);
            while (!isLineOff && heldLines.Count > 0)
                foreach (var it in heldLines.Dequeue() + "\n") uart.WriteChar((byte)it);
        }

        void RunUntil(long end)
        {
            while (now < end)
            {
                var step = Math.Min(end - now, Second - (now - SwitchedOnAt) % Second);
                // The hum is out of step with the pulse.
                var toHum = humGap > 0 ? humGap - (now - SwitchedOnAt + 777) % humGap : long.MaxValue;
                step = Math.Min(Math.Min(step, toHum), wrapsAt - now);
                EmulationManager.Instance.CurrentEmulation.RunFor(TimeInterval.FromMicroseconds((ulong)step));
                now += step;
                crystalOff += isCrystalOff ? step : 0;
                lineOff += isLineOff ? step : 0;
                // Renode's timer has 64 bits, so it would never come round to an alarm.
                if (now == wrapsAt)
                {
                    timer.WriteDoubleWord(TimerClear, 1);
                    wrapsAt += TimerLap;
                }
                if (watchdog.HasExpired && !isStuck) Say("fault the watchdog was not fed");
                if (isDead || watchdog.HasExpired) Restart();
                else if (step == toHum) RaisePin();
                else if (hasFix && now % Second == 0)
                {
                    RaisePin();
                    Type($"time {(long)(now / Second) + lead}");
                }
            }
        }

        public void Serve()
        {
            // Renode's timers would otherwise miss the instructions since the processor last stopped.
            machine.SystemBus.SetHookBeforePeripheralWrite<uint>(timer, (value, at) =>
            {
                if (cpu.OnPossessedThread) cpu.SyncTime();
                if (at == Start) wrapsAt = Exactly + TimerLap;
                if (at == Stop) wrapsAt = Never;
                return value;
            }, new Core.Range(0, 0x44));
            machine.SystemBus.SetHookAfterPeripheralRead<uint>(rtc, (value, at) =>
            {
                if (cpu.OnPossessedThread) cpu.SyncTime();
                return rtc.ReadDoubleWord(at);
            });
            machine.SystemBus.SetHookBeforePeripheralWrite<uint>(clock, (value, at) => { isCrystalOff = at == Stop; return value; }, new Core.Range(0, 8));
            machine.SystemBus.SetHookBeforePeripheralWrite<uint>(uart, (value, at) => { isLineOff = at == Stop; return value; }, new Core.Range(0, 8));
            machine.SystemBus.SetHookBeforePeripheralWrite<uint>(radio, (value, at) =>
            {
                if (at == StopRadio) listened += Math.Max(0, Exactly - listensSince);
                if (at == StopRadio || at == StartListening) listensSince = at == StopRadio ? Never : Exactly;
                return value;
            }, new Core.Range(0, 0x14));
            var input = new StreamReader("/dev/fd/3");
            for (string line; (line = input.ReadLine()) != null; Say("done"))
            {
                var words = line.Split(' ');
                var rest = string.Join(" ", words.Skip(1));
                switch (words[0])
                {
                    case "lead": lead = long.Parse(rest); break;
                    case "fix": hasFix = rest == "found"; break;
                    case "hum": humGap = long.Parse(rest); break;
                    case "halt": cpu.IsHalted = isStuck = true; break;
                    case "reader":
                        // Renode's line has no flow control. While CTS is high, the chip never says that a byte has gone.
                        if (isReaderGone = rest == "gone")
                            machine.SystemBus.SetHookAfterPeripheralRead<uint>(uart, (value, at) => at == ByteSent && isReaderGone ? 0 : value);
                        break;
                    case "until": RunUntil(long.Parse(rest)); break;
                    case "wait": RunUntil(now + long.Parse(rest)); break;
                    case "air":
                        if (long.Parse(words[1]) < now) Say("fault the board is ahead of the air");
                        RunUntil(long.Parse(words[1]));
                        // Renode would keep a packet until the receiver is on. It takes 8 µs over a byte.
                        if (radio.ReadDoubleWord(RadioState) != Listening) break;
                        var packet = Convert.FromHexString(words[2]);
                        // Renode matches no address. The word 0 stands for one that the bench does not know.
                        var word = BitConverter.ToUInt32(packet, 0);
                        if (word != 0 && word != radio.ReadDoubleWord(Base0)) break;
                        radio.ReceiveFrame(packet, null);
                        RunUntil(now + 8 * (packet.Length + 3));
                        break;
                    case "type": Type(rest); break;
                    case "tear": changesLeft = long.Parse(rest); break;
                    case "tear-erasure": erasuresLeft = long.Parse(rest); break;
                    case "dump": File.WriteAllBytes(rest, flash.Bytes); break;
                    case "load":
                        flash.Bytes = File.ReadAllBytes(rest);
                        Array.Clear(writes);
                        Restart();
                        break;
                    case "wear":
                        Say($"said {{\"erasures\":[{string.Join(",", erasures)}],\"port\":{uicr.Word & 0xFF},\"off\":[{crystalOff},{lineOff}],\"listened\":{listened}}}");
                        break;
                    default: Say($"fault no such command: {line}"); break;
                }
            }
            Environment.Exit(0);
        }
    }
}
