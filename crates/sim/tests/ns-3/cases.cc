// Plays small cases on ns-3's 802.15.4 radio, and prints the share of frames that it decodes.
// `cases.csv` is the output of ns-3 3.37, from Debian's libns3-dev:
//
//   g++ -O2 -std=c++17 cases.cc -o /tmp/cases -lns3-{core,network,mobility,propagation,spectrum,lr-wpan}
//   /tmp/cases > cases.csv
//
// Each row has that share, the receiver's attenuation, and each sender's kind, distance and range.
// The first sender's frames are counted. A range is where the power has fallen to SENSITIVITY_DBM.

#include <ns3/constant-position-mobility-model.h>
#include <ns3/core-module.h>
#include <ns3/lr-wpan-module.h>
#include <ns3/packet.h>
#include <ns3/propagation-module.h>
#include <ns3/single-model-spectrum-channel.h>

#include <cstdio>

using namespace ns3;

constexpr double SENSITIVITY_DBM = -106.58; // ns-3's own figure
constexpr double EXPONENT = 3.3;
constexpr int FRAME_BYTES = 20;
constexpr int TRIALS = 400;

struct Sender {
    bool is_frame;
    double away_m, range_m;
};

Ptr<LrWpanPhy> radio(Ptr<SpectrumChannel> channel, double x_m, LrWpanPhyEnumeration state) {
    auto phy = CreateObject<LrWpanPhy>();
    auto place = CreateObject<ConstantPositionMobilityModel>();
    place->SetPosition({x_m, 0, 0});
    phy->SetMobility(place);
    phy->SetChannel(channel);
    phy->SetErrorModel(CreateObject<LrWpanErrorModel>());
    phy->PlmeSetTRXStateRequest(state);
    return phy;
}

void play(std::vector<Sender> senders, double muffle_db = 0) {
    auto channel = CreateObject<SingleModelSpectrumChannel>();
    auto loss = CreateObject<LogDistancePropagationLossModel>();
    loss->SetPathLossExponent(EXPONENT);
    loss->SetReference(1, muffle_db);
    channel->AddPropagationLossModel(loss);
    channel->SetPropagationDelayModel(CreateObject<ConstantSpeedPropagationDelayModel>());
    auto receiver = radio(channel, 0, IEEE_802_15_4_PHY_RX_ON);
    channel->AddRx(receiver);
    int decoded = 0;
    auto count = +[](int* decoded, uint32_t, Ptr<Packet> frame, uint8_t) {
        uint8_t sender;
        frame->CopyData(&sender, 1);
        *decoded += sender == 0;
    };
    receiver->SetPdDataIndicationCallback(MakeBoundCallback(count, &decoded));
    for (uint8_t nth = 0; nth < senders.size(); nth++) {
        auto it = senders[nth];
        auto phy = radio(channel, it.away_m, IEEE_802_15_4_PHY_TX_ON);
        double dbm = SENSITIVITY_DBM + 10 * EXPONENT * std::log10(it.range_m);
        auto power = LrWpanSpectrumValueHelper().CreateTxPowerSpectralDensity(dbm, 11);
        phy->SetTxPowerSpectralDensity(power);
        auto send = [=] {
            uint8_t bytes[FRAME_BYTES] = {nth};
            if (it.is_frame)
                return phy->PdDataRequest(FRAME_BYTES, Create<Packet>(bytes, FRAME_BYTES));
            auto cover = Create<SpectrumSignalParameters>();
            cover->psd = power;
            cover->duration = MilliSeconds(5);
            cover->txPhy = phy;
            channel->StartTx(cover);
        };
        for (int trial = 1; trial <= TRIALS; trial++)
            Simulator::Schedule(MilliSeconds(10 * trial), send);
    }
    Simulator::Run();
    Simulator::Destroy();
    printf("%.3f,%g", double(decoded) / TRIALS, muffle_db);
    for (auto it : senders)
        printf(",%s,%.1f,%.0f", it.is_frame ? "frame" : "cover", it.away_m, it.range_m);
    puts("");
}

// A sender that arrives so many dB over the sensitivity.
Sender at(bool is_frame, double db, double range_m = 250) {
    return {is_frame, std::round(10 * range_m / std::pow(10, db / 10 / EXPONENT)) / 10, range_m};
}

int main() {
    for (double db : {-5., -4., -3., -2., -1., 0., 0.5, 1., 2.6, 6.}) {
        play({at(true, db)});
        play({at(true, db + 2.75)}, 2.75);
        play({at(true, db + 20), at(false, 20, 1500)});
        play({at(true, db + 20), at(true, 20)});
        // None of these covers reaches the receiver, and together they arrive at 4 dB.
        std::vector<Sender> crowd(9, at(false, -5, 1500));
        crowd[0] = at(true, db + 5);
        play(crowd);
    }
    // The weaker frame comes from nearer, and so arrives first.
    play({at(true, 20, 1500), at(true, 17)});
    play({at(true, 20, 1500), at(true, 10)});
    auto draw = CreateObject<UniformRandomVariable>();
    for (int nth = 0; nth < 100; nth++) {
        std::vector<Sender> senders = {at(true, draw->GetValue(-2, 25))};
        for (int others = draw->GetInteger(1, 5); others > 0; others--) {
            bool is_frame = draw->GetInteger(0, 1);
            senders.push_back(at(is_frame, draw->GetValue(-10, 15), is_frame ? 250 : 1500));
        }
        play(senders);
    }
}
